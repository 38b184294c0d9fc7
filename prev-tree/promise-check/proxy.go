// A proxy in front of each box, which holds, delays, cuts or garbles what passes.
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// What happens between a box and a peer (nil: any). Bytes that were held are delivered late.
type rule struct {
	box, peer         *Node
	requests, replies bool
	mode              string // hold, delay, laboured (a delay of large reads only), jitter, reset, garble
	delay             time.Duration
}

var (
	rules   sync.Map
	garbled atomic.Int64
)

func (r rule) impose() (lift func()) {
	rules.Store(&r, nil)
	return func() { rules.Delete(&r) }
}

func delayed(box *Node, eachWay time.Duration) rule {
	return rule{box, nil, true, true, "delay", eachWay}
}

func (n *Node) relay(listener net.Listener) {
	for {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer front.Close()
			if back, err := net.Dial("tcp", n.realAddr()); err == nil {
				var once sync.Once
				var node *Node
				peer := func() *Node { once.Do(func() { node = owner(front) }); return node }
				go func() { n.pump(back, front, peer, false); front.Close() }()
				n.pump(front, back, peer, true)
				back.Close()
			}
		}()
	}
}

func (n *Node) pump(from, to net.Conn, peer func() *Node, request bool) {
	applying := func(do func(*rule)) {
		rules.Range(func(key, _ any) bool {
			if r := key.(*rule); (r.box == nil || r.box == n) && (request && r.requests || !request && r.replies) && (r.peer == nil || r.peer == peer()) {
				do(r)
			}
			return true
		})
	}
	held := func() (is bool) { applying(func(r *rule) { is = is || r.mode == "hold" }); return }
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	line := make(chan chunk, 256)
	go func() {
		defer close(line)
		for buffer, cut := make([]byte, 1<<16), false; !cut; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			c := chunk{append([]byte{}, buffer[:size]...), time.Now()}
			if sc.tls {
				eavesdrop(c.bytes)
			}
			applying(func(r *rule) {
				switch {
				case r.mode == "delay", r.mode == "laboured" && size > 400:
					c.due = c.due.Add(r.delay)
				case r.mode == "jitter":
					c.due = c.due.Add(time.Duration(rand.Intn(1<<rand.Intn(17))) * time.Microsecond)
				case r.mode == "garble" && !cut && rand.Intn(200) == 0:
					c.bytes[rand.Intn(size)] ^= 1 << rand.Intn(8)
					garbled.Add(1)
				case r.mode == "reset" && !cut && rand.Intn(200) == 0:
					c.bytes, cut = c.bytes[:rand.Intn(size+1)], true
				}
			})
			line <- c
		}
	}()
	for c := range line {
		for time.Sleep(time.Until(c.due)); held(); {
			sleep(2)
		}
		to.Write(c.bytes)
	}
}

// The node at the other end of a connection.
func owner(conn net.Conn) *Node {
	socket := fmt.Sprintf("socket:[%d]", inodeOf(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)))
	for _, n := range role("") {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.pid.Load()))
		for _, file := range files {
			if link, _ := os.Readlink(file); link == socket {
				return n
			}
		}
	}
	return new(Node)
}

// Asks the kernel for one socket, as in sock_diag(7); 0 if it is gone. To read /proc/net/tcp can take longer than a node waits for a box.
func inodeOf(from, to *net.TCPAddr) uint32 {
	const byFamily, inodeAt = 20, 84
	request := make([]byte, 72)
	binary.LittleEndian.PutUint32(request, uint32(len(request)))
	request[4], request[6], request[16], request[17] = byFamily, syscall.NLM_F_REQUEST, syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(request[24:], uint16(from.Port))
	binary.BigEndian.PutUint16(request[26:], uint16(to.Port))
	copy(request[28:], from.IP.To4())
	copy(request[44:], to.IP.To4())
	binary.LittleEndian.PutUint64(request[64:], 1<<64-1) // no cookie
	kernel, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	must(err)
	defer syscall.Close(kernel)
	must(syscall.Sendto(kernel, request, 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}))
	reply := make([]byte, 1024)
	if size, _ := syscall.Read(kernel, reply); size < inodeAt+4 || reply[4] != byFamily {
		return 0
	}
	return binary.LittleEndian.Uint32(reply[inodeAt:])
}
