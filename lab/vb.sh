#!/bin/bash
# vb.sh 'ENV=..' : valkey-benchmark against up's defaults on 16 cores, or against one Valkey.
export PATH=/tmp/v/bin:$PATH; d=$(mktemp -d -p /dev/shm)
if [ "$1" = valkey ]; then taskset -c 16-31 valkey-server --port 24002 --save "" --dir $d >/dev/null &
else env $1 PPOOL_LOG=error taskset -c 16-31 target/release/ppool up --dir $d --port 24002 >/dev/null & fi; p=$!
until [ "$(valkey-cli -p 24002 set a 1 2>/dev/null)" = OK ]; do sleep .2; done
b() { n=$1; shift; echo -n "$(taskset -c 0-15 valkey-benchmark -p 24002 --csv -c 50 -r 100000 -n $n "$@" | tail -1 | cut -d'"' -f4 | cut -d. -f1) "; }
k=key:__rand_int__; echo -n "$1: SET-P16 "; b 300000 -P 16 -d 64 -t set; [ -n "$2" ] && { echo -n "MGET3,P16,10 "
b 100000 MGET $k $k $k; b 100000 -P 16 MGET $k $k $k; b 50000 MGET $k $k $k $k $k $k $k $k $k $k; }
echo; kill $p; wait $p; rm -rf $d
