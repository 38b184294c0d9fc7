// Outsiders and hostile clients.
package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
)

var (
	verbs = strings.Fields(`GET GETDEL GETEX GETSET SET SETNX SETEX PSETEX DELIFEQ STRLEN GETRANGE SUBSTR TYPE APPEND SETRANGE INCR DECR INCRBY DECRBY MEMORY INCRBYFLOAT
		MGET MSET MSETNX DEL UNLINK EXISTS TOUCH RENAME RENAMENX EXPIRE PEXPIRE EXPIREAT PEXPIREAT TTL PTTL EXPIRETIME PEXPIRETIME PERSIST HSET HMSET HSETNX HDEL HINCRBY
		HINCRBYFLOAT HGET HMGET HGETALL HKEYS HVALS HLEN HEXISTS HSTRLEN HSCAN EVAL EVALSHA EVAL_RO SCRIPT FUNCTION WATCH UNWATCH MULTI EXEC DISCARD SCAN FLUSHALL
		PING ECHO TIME RESET WAIT HELLO AUTH SELECT SLOWLOG HOTKEYS CLIENT CONFIG COMMAND CLUSTER READONLY`)
	oddWords = append(strings.Fields(`junk junk junk2 {junk}2 {}junk }{junk 0 1 -1 2 3 100 65536 1048575 4294967296 9223372036854775807 -9223372036854775808 18446744073709551615
		1e308 -inf nan 0x10 NX XX GET EX PX EXAT PXAT KEEPTTL IFEQ GT LT MATCH COUNT TYPE USAGE LOAD EXISTS INFO DOCS SETNAME *a*a*a*a*a*b [^ \`), "", "\x00\xff\r\n", strings.Repeat("j", 1025))
	oddScripts = []string{
		"local function f() return 1 + f() end return f()", "local t = {} t[1] = t return t", "local t = {} t[1] = t return cjson.encode(t)", "local t = {} t[1] = t return cmsgpack.pack(t)",
		"return cjson.decode(string.rep('[', 100000))", "return cmsgpack.unpack(string.rep('\\145', 100000))", "return cmsgpack.unpack('\\221\\255\\255\\255\\255')",
		"return string.rep('x', 2^31)", "return string.find(string.rep('a', 3000), string.rep('a?', 3000) .. 'b')", "return unpack({}, -2^31, 2^31 - 1)", "return string.format('%99999d', 1)",
		"return setmetatable({}, {__index = function(t, k) return t[k] end})", "error(setmetatable({}, {__tostring = function() error() end}))", "return {err = {}}", "return 0/0",
		"return redis.call()", "return redis.pcall('EVAL', 'return 1', 0)", "return bit.tohex(1, -2^31)", "while true do pcall(function() while true do end end) end",
		"local t = {} for i = 1, 300 do t[i] = i end table.sort(t, function() return true end)", "return string.gsub(string.rep('a', 9999), '.', string.rep('%0', 9999))",
	}
)

func hostile(d dice) {
	target := pool.gateways[0].Addr
	injected("hostile client")
	close, sent := serving(38, "a hostile client is at work", anyCall), 0
	for end := now() + int64(*stretch*8e9); now() < end; {
		var commands [][]any
		for i := 0; i < 20; i++ {
			words := []any{verbs[d.Intn(len(verbs))]}
			for n := d.Intn(6); n > 0; n-- {
				words = append(words, oddWords[d.Intn(len(oddWords))])
			}
			commands = append(commands, words)
		}
		noise := encode(append(commands, []any{"QUIT"})...)
		for n := d.Intn(3) * d.Intn(3); n > 0; n-- {
			noise[d.Intn(len(noise))] = "*$-09\r\n\x00\xff\" "[d.Intn(11)]
		}
		if d.Intn(20) == 0 {
			d.Read(noise)
		}
		if conn := dial(target); conn != nil {
			conn.SetDeadline(time.Now().Add(30 * time.Millisecond))
			conn.Write(noise)
			conn.in.Discard(1 << 24)
			conn.Close()
			sent += len(commands)
		}
	}
	for _, source := range oddScripts {
		expect(38, ask(target, "EVAL", source, 0) != lost, "a script is not answered", "%s", source)
	}
	close()
	checked(38, sent)

	for _, source := range []string{"return io.open('/etc/hostname')", "return os.getenv('HOME')", "return loadstring('return 1')()", "return load(function() end)()", "return dofile('/dev/null')",
		"return loadfile('/dev/null')()", "return require('os')", "return debug.getinfo(1)", "return package.path", "redis.call = 1", "string.len = 1", "x = 1"} {
		reply := ask(target, "EVAL", source, 0)
		expect(40, failed(reply) && reply != lost, "a script leaves its sandbox", "%s gives %.40q", source, reply)
	}
	for _, file := range []string{poolFile(), role("box")[0].File} {
		info, _ := os.Stat(file)
		expect(40, info.Mode().Perm() == 0o600, "a file is open to others", "%s is %v", file, info.Mode())
	}
	refuses := func(promise int, what, reason string, args ...string) {
		out, err := ppool(3000, args...)
		expect(promise, err != nil && !strings.Contains(err.Error(), "killed") && strings.Contains(out, reason), what, "%v: %s", err, out)
	}
	refuses(40, "a gateway without a password listens beyond loopback", "password", "gateway", "--listen", "0.0.0.0:0")
	refuses(4, "a box starts on tmpfs without --volatile", "volatile", "box", "--file", *dataDir+"/extra.region", "--size", "16M", "--listen", *subnet+"1:7900")

	guarded := &Node{Name: "guarded", Role: "gateway", Addr: *subnet + "1:7901", Env: []string{"PPOOL_PASSWORD=open-sesame"}}
	guarded.Argv = []string{binaryPath, "gateway", "--pool", poolFile(), "--listen", guarded.Addr}
	guarded.start()
	until(5, func() bool { return ask(guarded.Addr, "AUTH", "open-sesame") == "OK" })
	for _, first := range [][]any{{"PING"}, {"AUTH", "open-sesam"}, {"AUTH", ""}, {"AUTH", "other", "open-sesame"}, {"HELLO", 2}, {"HELLO", 2, "AUTH", "default", "x"}, {"MULTI"}, {"RESET"}, {"AUTH", "open-sesame"}} {
		conn := dial(guarded.Addr)
		conn.call(first...)
		reply, right := conn.call("GET", cold(0)), fmt.Sprint(first) == "[AUTH open-sesame]"
		expect(40, failed(reply) != right, "the password does not decide who is served", "after %v: %.40q", first, reply)
		conn.Close()
	}
	guarded.kill(nil)

	text, _ := os.ReadFile(poolFile())
	text = regexp.MustCompile(`secret = "[0-9a-f]{16}`).ReplaceAll(text, []byte(`secret = "0123456789abcdef`))
	must(os.WriteFile(*dataDir+"/outsider.toml", text, 0o600))
	out, err := ppool(4000, "put", "--pool", *dataDir+"/outsider.toml", "outsider", "was here")
	expect(39, err != nil && ask(target, "GET", "outsider") == nil, "a wrong secret works", "%s", out)
}
