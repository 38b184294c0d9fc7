// Registers that are fields of hashes. Each is judged as a key is, expiry included.
package main

import "fmt"

const wideHash = "wide"

// Every other register is in one large hash. The rest share small ones, which expire with their last field.
func hashOf(register string) string {
	var n int
	if fmt.Sscanf(register[1:], "%d", &n); n%2 == 0 {
		return wideHash
	}
	return fmt.Sprint("few", register[:1], n/8)
}

func fillWideHash(dice) {
	words := []any{"HSET", wideHash}
	for i := 0; i < 3000; i++ {
		words = append(words, fmt.Sprint("filler", i), fmt.Sprintf("%040d", i))
	}
	askUntilAnswered(words...)
}

func (o *Op) inField() bool { return sc.fields && (o.Key[0] == 'r' || o.Key[0] == 'e') }

// What a hash has no command for is done by a script.
func (o *Op) fieldCommand() []any {
	hash, field := hashOf(o.Key), []any{"FIELDS", 1, o.Key}
	expire, expiry := "HPEXPIRE", []any{}
	if o.Deadline != 0 {
		expire, expiry = "HPEXPIREAT", []any{"PXAT", epoch.UnixMilli() + o.Deadline/1e6}
	} else if o.TTL != 0 {
		expiry = []any{"PX", o.TTL / 1e6}
	}
	setting := append(append(expiry, field...), value(o.Key, o.New[0]))
	script := func(body string) []any {
		source := "local old = redis.call('HGET', KEYS[1], ARGV[1]) local function set() return redis.call('HSETEX', KEYS[1], unpack(ARGV, 3)) end " + body
		return append([]any{"EVAL", source, 1, hash, o.Key, value(o.Key, o.Old[0])}, setting...)
	}
	switch o.Cmd {
	case "set":
		return append([]any{"HSETEX", hash}, setting...)
	case "nx":
		return append([]any{"HSETEX", hash, "FNX"}, setting...)
	case "ifeq":
		return script("return old == ARGV[2] and set() or 0")
	case "getset":
		return script("set() return old")
	case "delifeq":
		return script("return old == ARGV[2] and redis.call('HDEL', KEYS[1], ARGV[1]) or 0")
	case "del":
		return []any{"HDEL", hash, o.Key}
	case "getdel":
		return append([]any{"HGETDEL", hash}, field...)
	case "expire":
		return append([]any{expire, hash, expiry[1]}, field...)
	}
	return []any{"HGET", hash, o.Key}
}

// The reply that the same command on a key would have. Of HPEXPIRE's numbers, those above 0 say that the field was there.
func asOfKey(reply any) any {
	list, isList := reply.([]any)
	if !isList {
		return reply
	} else if n, isNumber := list[0].(int64); isNumber {
		return smaller(1, larger(0, n))
	}
	return list[0]
}
