// Scripts that use keys which they were not given.
package main

import "fmt"

// The same script, with all of its keys or all but the first behind its arguments.
func hideKeys(source string, keys, args []any, named int) []any {
	source = fmt.Sprintf("local KEYS = {unpack(ARGV, %d)} %s", len(args)+1, source)
	return append(append(append([]any{"EVAL", source, named}, keys[:named]...), args...), keys...)
}

// A counter that moves to another of four keys with each increment. Its own key only says where it is.
const (
	roaming = "nroaming"
	findLua = "local at = redis.call('GET', KEYS[1]) local v = tonumber(at and redis.call('GET', at) or 0) "
	roamLua = findLua + "if at then redis.call('DEL', at) end at = 'stop' .. v % 4 redis.call('SET', at, v + 1) redis.call('SET', KEYS[1], at) return v + 1"
)

func (c *Client) roam() { c.do(&Op{Cmd: c.one("incr-script count"), Key: roaming}) }
