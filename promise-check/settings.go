// The other settings of P42: TLS, standby menders on etcd, and the Rust library.
package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"
)

// Before the faults begin: all calls are served, also while a box is out.
func anotherSetting(d dice) {
	defer serving(42, "at most one box is out", anyCall)()
	sleep(2000)
	injected("one box killed")
	back := isolateBy(0, d.node("box"))
	sleep(2500)
	back()
	settle(false)
	sleep(2200)
}

// The example crates/client/examples/puppet.rs, from the same build as $PPOOL.
func puppet() string { return filepath.Join(filepath.Dir(binaryPath), "examples", "puppet") }

var trusted = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "gateway.invalid"}

// Makes a certificate for the gateways, and returns their flags.
func certify() string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{trusted.ServerName}, NotBefore: epoch.Add(-time.Hour), NotAfter: epoch.Add(240 * time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(err)
	public := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	trusted.RootCAs.AppendCertsFromPEM(public)
	must(os.WriteFile(*dataDir+"/cert.pem", public, 0o600))
	must(os.WriteFile(*dataDir+"/key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	return fmt.Sprintf("--tls-cert %s/cert.pem --tls-key %s/key.pem", *dataDir, *dataDir)
}

func secure(plain net.Conn) *Conn {
	conn := tls.Client(plain, trusted)
	if conn.SetDeadline(time.Now().Add(5 * time.Second)); conn.Handshake() != nil {
		conn.Close()
		return nil
	}
	return &Conn{Conn: conn, in: bufio.NewReader(conn)}
}

var (
	startOfValue      = regexp.MustCompile(`[0-9a-f]{17}<`)
	passed, overheard atomic.Int64
)

// Looks for a value in some of what passes between a box and a node.
func eavesdrop(bytes []byte) {
	if passed.Add(1)%64 == 0 && startOfValue.Match(bytes) {
		overheard.Add(1)
	}
}

// Adds three nodes of etcd, and returns the menders' flags.
func newEtcd() string {
	var clients, peers []string
	peer := func(n *Node) string { return "http://" + strings.Replace(n.Addr, ":220", ":225", 1) }
	for i := 0; i < 3; i++ {
		n := newNode("etcd")
		clients, peers = append(clients, "http://"+n.Addr), append(peers, n.Name+"="+peer(n))
	}
	for i, n := range role("etcd") {
		n.Argv = []string{"etcd", "--name", n.Name, "--data-dir", *dataDir + "/" + n.Name, "--listen-client-urls", clients[i], "--advertise-client-urls", clients[i],
			"--listen-peer-urls", peer(n), "--initial-advertise-peer-urls", peer(n), "--initial-cluster", strings.Join(peers, ",")}
	}
	return "--etcd " + strings.Join(clients, ",")
}

// Each mender in turn is the only one left, with two nodes of etcd, and must let a box back in. Then etcd is down. All calls are served.
func standbys(d dice) {
	defer serving(42, "menders and nodes of etcd are out, and at most one box", anyCall)()
	etcd := d.shuffled("etcd")
	for i, left := range d.shuffled("mender") {
		injected("two menders out")
		backs := []func(){isolate(d, etcd[i])}
		for _, n := range role("mender") {
			if n != left {
				backs = append(backs, isolate(d, n))
			}
		}
		restart([]*Node{d.node("box")})
		sleep(500)
		from := now()
		expect(42, until(30, func() bool { return status().Healthy }), "a standby mender does not let a box back in within 30 s", "%s", left.Name)
		say("  healthy, or gave up, after %.1f s", float64(now()-from)/1e9)
		for _, back := range backs {
			back()
		}
		settle(false)
		sleep(2200)
	}
	injected("etcd killed")
	killAll(etcd)
	sleep(3000)
	startAll(etcd)
}
