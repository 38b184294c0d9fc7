#!/usr/bin/env python3
import subprocess,sys,re,collections
t=subprocess.run(f"perf report -i /tmp/front.perf --stdio -n --sort sym -C {sys.argv[1]}",shell=True,capture_output=True,text=True).stdout
s=collections.Counter()
for l in t.splitlines():
    m=re.match(r'\s*([\d.]+)%\s+(\d+)\s+\[(.)\] (.*)',l)
    if not m: continue
    n,k,f=int(m[2]),m[3],m[4]
    g=re.search(r'(?:ppool_)(\w+::\w+(?:::[a-z_]+)?)',f)
    s["KERNEL" if k=="k" else g[1] if g else "malloc" if "mi_" in f else "aws" if "aws" in f else "clock" if "clock_get" in f or "Timespec" in f else "tokio" if "tokio" in f or "LocalKey" in f else re.sub(r'[<&]|core::|alloc::','',f)[:18]]+=n
tot=sum(s.values()); print(", ".join(f"{k} {100*v/tot:.1f}" for k,v in s.most_common(int(sys.argv[2]))))
