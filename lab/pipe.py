#!/usr/bin/env python3
"""pipe.py PPOOL [up flags]: one connection's pipelines of 100,000 commands."""
import sys, subprocess, socket, time, tempfile, shutil, threading, os
d = tempfile.mkdtemp(dir="/dev/shm", prefix="front-")
up = subprocess.Popen([sys.argv[1], "up", "--dir", d, "--port", "24001", "--patient", *sys.argv[2:]], stdout=subprocess.PIPE, env=os.environ | {"PPOOL_LOG": "error"})
try:
    for l in up.stdout:
        if l.startswith(b"ready"): break
    time.sleep(1)
    s = socket.create_connection(("127.0.0.1", 24001)); out = []
    enc = lambda *w: b"*%d\r\n" % len(w) + b"".join(b"$%d\r\n%s\r\n" % (len(x), x) for x in w)
    sets = b"".join(enc(b"SET", b"key:%d" % i, b"v" * 64) for i in range(100000))
    incs = b"".join(enc(b"INCR", b"n:%d" % i) for i in range(100000))
    for name, data in [("SET", sets), ("SET", sets), ("INCR", incs), ("INCR", incs)]:
        if name == "INCR" and len(out) == 2 and os.environ.get("PERF"): pass
        if len(out) == 1 and os.environ.get("PERF"):
            perf = subprocess.Popen(f"perf record -q {os.environ['PERF']} -e cpu-clock -F 4000 -o /tmp/front.perf sleep 1.5", shell=True); time.sleep(.5)
        t = time.time(); threading.Thread(target=s.sendall, args=(data,)).start(); n = bad = 0
        while n < 100000:
            b = s.recv(1 << 20); assert b; n += b.count(b"\n"); bad += b.count(b"-")
        out.append(f"{name} {time.time() - t:.2f}" + (f" BAD{bad}" if bad else ""))
    print(sys.argv[2:], *out)
    if os.environ.get("PERF"): perf.wait()
finally:
    up.terminate(); up.wait(); shutil.rmtree(d)
