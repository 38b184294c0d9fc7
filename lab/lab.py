#!/usr/bin/env python3
"""lab.py 'k=v ..' ..: runs ppool bench with phases, and prints a line for each."""
import sys, json, subprocess, os, glob, tempfile, time, shutil
big = len(os.sched_getaffinity(0)) > 8
D = dict(bin="target/profiling/ppool" if not big else "target/release/ppool", keys="200000" if big else "40000", servers="400" if big else "80",
  boxes="24" if big else "6", cores="16,10,5" if big else "1,2,1", rates="100,150,200,250,c2,c32" if big else "20,40,c2,c32", s="1", route="cluster" if big else "near", trace="", stop="" if big else "meta,mender", size="" if big else "600M", roles="", mix="get = 85, put = 11, insert = 0, delete = 0, cas = 3, incr = 1")
for spec in sys.argv[1:]:
    o = D | dict(w.split("=",1) for w in spec.split())
    if "TOGGLE" in o: o |= dict(trace="1", s="7")
    d = tempfile.mkdtemp()
    t = f'name="w"\nseed=2\nkeys={o["keys"]}\npreload=1.0\nkey_bytes=[16,40]\nservers={o["servers"]}\n'
    rates = ["c2"] + o["rates"].split(",")
    for i, r in enumerate(rates):
        t += f'[[phase]]\nseconds={o["s"] if i else 0.5}\nrate={0 if r[0]=="c" else int(r)*1000}\ndepth={r[1:] if r[0]=="c" else 2}\nmix={{{o["mix"]}}}\npopularity={{kind="zipf",theta=0.99}}\nvalue_bytes=[[64,20],[256,20],[1024,25],[2048,15],[4096,20]]\n'
        if i == 0: t += t[t.index("[[phase]]"):].replace("rate=0", "rate=5000")
    open(d+"/w.toml","w").write(t)
    l,g,b = o["cores"].split(",")
    cmd = [o.get("load", o["bin"]),"bench",d+"/w.toml","--json",*(["--ppool",o["bin"]] if o["route"]!="lib" else []),"--boxes",o["boxes"],"--cores",f"load={l},gateways={g},boxes={b}".replace("gateways=0,","")]
    cmd += {"cluster":["--cluster"],"near":["--gateways","1"],"mixed":["--gateways","1","--mixed-pipelines"],"lib":[],"one":["--cluster","--gateways","1"]}[o["route"]]
    shm = tempfile.mkdtemp(dir="/dev/shm", prefix="front-"); cmd += ["--dir", shm]
    if o["size"]: cmd += ["--box-size", o["size"]]
    if "homes" in o: cmd += ["--gateway-flag=--home-threads="+o["homes"]]
    if "u" in o: cmd += ["--uniform"]
    env = os.environ | {k:v for k,v in o.items() if k.isupper()}
    if o["trace"]: env["TRACE"] = d
    env["PPOOL_LOG"] = "error"
    p = subprocess.Popen(cmd, stdout=subprocess.PIPE, env=env)
    if o["stop"]:
        import threading
        def stop():
            while not glob.glob(shm+"/*/nodes.json"): time.sleep(.1)
            time.sleep(1.5)
            for f in glob.glob(shm+"/*/nodes.json"):
                n = json.load(open(f)); n = n["nodes"] if isinstance(n, dict) else n
                for it in n:
                    if it["role"] in o["stop"].split(","): os.kill(it["pid"], 19)
        threading.Thread(target=stop).start()
    if "perf" in o:
        time.sleep(float(o["perf"]))
        subprocess.run(["perf","record","-q","-a" if big else "-C4-7","-e","cpu-clock","-F","2000" if big else "8000","-o","/tmp/front.perf","sleep","1.5"], stdout=subprocess.DEVNULL)
    p.stdout = p.communicate()[0]
    print("#", spec)
    try: rep = json.loads(p.stdout)
    except Exception: print("FAILED"); continue
    out = []
    for r, ph in zip(rates[1:], rep["phases"][2:]):
        f = lambda x: f'{x["p50_us"]:.0f}/{x["p99_us"]:.0f}'
        line = f'{r}:{ph["ops_per_s"]/1e3:.0f}' if r[0]=="c" else f'{r}: r{f(ph["read"])} w{f(ph["write"])}'
        if ph["errors"] or ph["wrong"]: line += f' ERR{ph["errors"]},{ph["wrong"]}'
        if ph["host_stolen_percent"] > .2: line += f' st{ph["host_stolen_percent"]:.1f}'
        if o["roles"]: line += " " + " ".join(f'{k[:3]}{v["busy_cores"]:.1f}/{v["busiest_thread"]:.2f}' for k,v in ph["roles"].items() if v["busy_cores"]>.05) + "\n"
        out.append(line)
    print(" | ".join(out))
    if "TOGGLE" in o:
        import statistics as st
        rows = [json.loads(x) for f in sorted(glob.glob(d+"/trace-*"))[:1] for x in open(f)]
        rows = [w for w in rows if w["side"][1] and w.get("write",[0])[0] > 1000][3:-1]
        for side in 0, 1:
            r = [w for w in rows if w["side"][0] == side]
            m = lambda k, i: st.median(w[k][i] for w in r)
            print(f' {side} n{len(r)} w{m("write",0)/1e3:.1f}k {m("write",1):.0f}/{m("write",2):.0f} g{m("gets",1):.0f}/{m("gets",2):.0f} f{m("rtt",0)/1e3:.0f}k {m("rtt",1):.0f}')
    elif o["trace"]:
        rows = [json.loads(x) for f in sorted(glob.glob(d+"/trace-*"))[:1] for x in open(f)]
        share = 2 if o["route"]=="cluster" else 1
        for r, ph in zip(rates[1:], rep["phases"][2:]):
            if r not in o["trace"].split(","): continue
            want = ph["ops_per_s"]*.15/share
            best = min(rows[2:], key=lambda w: abs(w.get("write",[0])[0]-want))
            print(" T", r, " ".join(f'{k}:{v[0]/1e3:.1f}k,{v[1]}/{v[2]}/{v[3]}' if v[3] else f'{k}:{v[0]/1e3:.1f}k' for k,v in best.items()))
    sys.stdout.flush(); shutil.rmtree(d); shutil.rmtree(shm)
