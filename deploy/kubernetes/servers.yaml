# All but the boxes. docs/kubernetes.md has the steps, and says how far this has been tested.

# Formats the boxes the first time, and changes nothing after that.
apiVersion: batch/v1
kind: Job
metadata: {name: ppool-init}
spec:
  ttlSecondsAfterFinished: 600
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: init}
    spec:
      restartPolicy: OnFailure
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: init
          image: ppool
          args: ["init", "--unless-formatted"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
      volumes:
        - name: pool
          secret:
            secretName: ppool
            defaultMode: 288 # 0440
            items:
              - {key: pool.toml, path: pool.toml}
              - {key: ca.pem, path: tls/ca.pem}
              - {key: cert.pem, path: tls/cert.pem}
              - {key: key.pem, path: tls/key.pem}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: ppool-meta}
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: meta}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: meta}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: meta}
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: meta
          image: ppool
          args: ["meta", "--metrics", "0.0.0.0:9400", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
          ports: [{name: metrics, containerPort: 9400}]
          resources: {requests: {cpu: "1", memory: 512Mi}}
      volumes:
        - name: pool
          secret:
            secretName: ppool
            defaultMode: 288 # 0440
            items:
              - {key: pool.toml, path: pool.toml}
              - {key: ca.pem, path: tls/ca.pem}
              - {key: cert.pem, path: tls/cert.pem}
              - {key: key.pem, path: tls/key.pem}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ppool-mender}
spec:
  serviceName: ppool-mender
  replicas: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: mender}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: mender}
    spec:
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: mender
          image: ppool
          args: ["mender", "--catalog", "/var/lib/ppool/catalog.redb", "--metrics", "0.0.0.0:9400", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
            - {name: data, mountPath: /var/lib/ppool}
          ports: [{name: metrics, containerPort: 9400}]
          resources: {requests: {cpu: "1", memory: 512Mi}}
      volumes:
        - name: pool
          secret:
            secretName: ppool
            defaultMode: 288 # 0440
            items:
              - {key: pool.toml, path: pool.toml}
              - {key: ca.pem, path: tls/ca.pem}
              - {key: cert.pem, path: tls/cert.pem}
              - {key: key.pem, path: tls/key.pem}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: ppool-gateway}
spec:
  replicas: 3
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: gateway}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: gateway}
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: gateway}
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: gateway
          image: ppool
          args: ["gateway", "--listen", "0.0.0.0:6379", "--threads", "2", "--password-file", "/etc/ppool-gateway/password", "--metrics", "0.0.0.0:9400", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
            - {name: password, mountPath: /etc/ppool-gateway, readOnly: true}
          ports: [{name: redis, containerPort: 6379}, {name: metrics, containerPort: 9400}]
          resources: {requests: {cpu: "2", memory: 3Gi}}
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 2
          # The Service stops sending clients before the gateway stops taking them.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
      volumes:
        - name: pool
          secret:
            secretName: ppool
            defaultMode: 288 # 0440
            items:
              - {key: pool.toml, path: pool.toml}
              - {key: ca.pem, path: tls/ca.pem}
              - {key: cert.pem, path: tls/cert.pem}
              - {key: key.pem, path: tls/key.pem}
        - name: password
          secret: {secretName: ppool-gateway, defaultMode: 288}
---
apiVersion: v1
kind: Service
metadata: {name: ppool}
spec:
  selector: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: gateway}
  ports: [{name: redis, port: 6379}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ppool-gateway}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: gateway}
