# Six boxes, two in each of three zones. docs/kubernetes.md has the steps, and says how far this has been tested.

apiVersion: v1
kind: Service
metadata: {name: ppool-box}
spec:
  clusterIP: None
  # A box becomes ready only after the mender has reached it by its name.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box}
  ports: [{name: box, port: 7100}]
---
# One budget for all zones: a key needs two of its three boxes.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: ppool-box}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ppool-box-a}
spec:
  serviceName: ppool-box
  replicas: 2
  podManagementPolicy: Parallel
  # Rolling updates heed no budget, so those of three sets would stop three boxes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: a}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: a}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: zone-a}
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: box
          image: ppool
          args: ["box", "--file", "/var/lib/ppool/box.region", "--size", "16G", "--listen", "0.0.0.0:7100", "--advertise", "$(POD).ppool-box:7100", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
            - {name: data, mountPath: /var/lib/ppool}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: box, containerPort: 7100}]
          resources: {requests: {cpu: "2", memory: 17Gi}}
          readinessProbe:
            exec:
              command: [sh, -c, exec ppool status --box $POD.ppool-box:7100]
            periodSeconds: 10
            timeoutSeconds: 30
            failureThreshold: 1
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
        resources: {requests: {storage: 18Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ppool-box-b}
spec:
  serviceName: ppool-box
  replicas: 2
  podManagementPolicy: Parallel
  # Rolling updates heed no budget, so those of three sets would stop three boxes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: b}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: b}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: zone-b}
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: box
          image: ppool
          args: ["box", "--file", "/var/lib/ppool/box.region", "--size", "16G", "--listen", "0.0.0.0:7100", "--advertise", "$(POD).ppool-box:7100", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
            - {name: data, mountPath: /var/lib/ppool}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: box, containerPort: 7100}]
          resources: {requests: {cpu: "2", memory: 17Gi}}
          readinessProbe:
            exec:
              command: [sh, -c, exec ppool status --box $POD.ppool-box:7100]
            periodSeconds: 10
            timeoutSeconds: 30
            failureThreshold: 1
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
        resources: {requests: {storage: 18Gi}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ppool-box-c}
spec:
  serviceName: ppool-box
  replicas: 2
  podManagementPolicy: Parallel
  # Rolling updates heed no budget, so those of three sets would stop three boxes at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: c}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ppool, app.kubernetes.io/component: box, ppool/rack: c}
    spec:
      nodeSelector: {topology.kubernetes.io/zone: zone-c}
      # As process 1, a node would ignore SIGTERM.
      shareProcessNamespace: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, runAsUser: 10001, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: box
          image: ppool
          args: ["box", "--file", "/var/lib/ppool/box.region", "--size", "16G", "--listen", "0.0.0.0:7100", "--advertise", "$(POD).ppool-box:7100", "--log-json"]
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: pool, mountPath: /etc/ppool, readOnly: true}
            - {name: data, mountPath: /var/lib/ppool}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{name: box, containerPort: 7100}]
          resources: {requests: {cpu: "2", memory: 17Gi}}
          readinessProbe:
            exec:
              command: [sh, -c, exec ppool status --box $POD.ppool-box:7100]
            periodSeconds: 10
            timeoutSeconds: 30
            failureThreshold: 1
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
        resources: {requests: {storage: 18Gi}}
