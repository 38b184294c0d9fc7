// The calls: their commands, their values, and how their answers are read.
package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// A history is that of one object, which has up to four cells. The first letter of its name says what it is:
//
//	r a register that may expire      e one that is written once, and expires   s a seat, whose values repeat
//	c, g, f, o, p, q plain registers  L one with large values                   z one that is too crowded for the search
//	n a counter                       m a counter in a hash                     h a hash, whose fields are the cells
//	t accounts under one tag          x accounts under four tags
//	v, w, b keys that come and go: under one tag, under four, and under four of which two share a bucket
//	l, y, u a list, and one member of a large sorted set or hash: see collections.go
//
// A value is named by an id, and 0 is "absent". Its low 16 bits are an account's balance.
type ids [4]uint64

type Op struct {
	Client, Gateway        int
	Cmd, Key               string
	Cell, To               int   // To: of a transfer
	Reads, Writes, Watches uint8 // sets of cells
	New, Old, Got          ids   // written, expected, read
	N                      int64 // an integer reply, or 1 for OK and 0 for nil
	Amount                 uint64
	Spin                   int   // how long a script works; -1 for a long source instead
	Deadline, TTL          int64 // of expiry, on the clock of now()
	Call, Ret              int64
	Err                    string // the error's first word, or LOST with the connection
	Piped, Exported        bool
	Items                  []uint64 // of a list: pushed, or given
}

const (
	all4 = 15
	free = 1 << 16 // this id and `busy` are the only ones that are written more than once
	busy = 2 << 16
)

func (o *Op) reads() bool {
	return o.Cmd == "get" || o.Cmd == "count" || o.Cmd == "mget" || o.Cmd == "watch" || o.Cmd == "tail"
}
func inDoubt(err string) bool { return err == "UNKNOWN" || err == "LOST" }
func (o *Op) unknown() bool   { return inDoubt(o.Err) }
func (o *Op) refused() bool   { return o.Err != "" && !o.unknown() }
func (o *Op) deletes() bool   { return among(o.Cmd, "del getdel delifeq mdel") }

func cells(set uint8) (list []int) {
	for i := 0; i < 4; i++ {
		if set>>i&1 != 0 {
			list = append(list, i)
		}
	}
	return
}

// The name of the command that was sent, for messages.
func (o *Op) label() string {
	commands := o.commands()
	name := strings.ToUpper(fmt.Sprint(commands[len(commands)-1][0]))
	if len(cells(o.Reads|o.Writes)) > 1 && strings.Contains("xwb", o.Key[:1]) {
		return name + " across tags"
	} else if o.Key[0] == 'e' && o.reads() {
		return name + " of a key that expires"
	} else if o.Spin != 0 {
		return "slow " + name
	}
	return name
}

func (o *Op) String() string {
	show := func(of ids) string {
		var words []string
		for i, id := range of {
			if id != 0 {
				words = append(words, strings.TrimSuffix(fmt.Sprintf("%d:#%d$%d", i, id>>16, id&0xffff), "$0"))
			}
		}
		return "[" + strings.Join(words, " ") + "]"
	}
	text := fmt.Sprintf("%s %s", o.Cmd, o.Key)
	for _, part := range []struct {
		shown bool
		text  string
	}{
		{o.Cell != 0, fmt.Sprint("cell ", o.Cell)}, {o.Spin != 0, "(slow)"}, {o.Exported, "(in an export)"},
		{o.Watches != 0, fmt.Sprint("watching ", cells(o.Watches))}, {o.Reads != 0, fmt.Sprint("reading ", cells(o.Reads))}, {o.Writes != 0, fmt.Sprint("writing ", cells(o.Writes))},
		{o.Old != ids{}, "if " + show(o.Old)}, {o.New != ids{}, "to " + show(o.New)},
		{o.TTL != 0, fmt.Sprintf("for %.3f s", float64(o.TTL)/1e9)}, {o.Deadline != 0, fmt.Sprintf("until %.3f", float64(o.Deadline)/1e9)},
		{o.Items != nil, fmt.Sprint(len(o.Items), " elements")}, {true, "->"}, {o.Err != "", o.Err}, {o.Err == "", fmt.Sprint(o.N, " ", show(o.Got))},
	} {
		if part.shown {
			text += " " + part.text
		}
	}
	return fmt.Sprintf("%s, by client %d on gateway%d, %.4f to %.4f s", text, o.Client, o.Gateway, float64(o.Call)/1e9, float64(o.Ret)/1e9)
}

var (
	lastID, lastKey, ooms atomic.Uint64
	errorTexts            sync.Map
	neighbours            sync.Map // the keys of each object `b`
)

func fresh(balance uint64) uint64 { return (lastID.Add(1)+2)<<16 | balance }

// With largeTags, objects share a tag by their numbers, so that one tag after another overflows while its keys are in use.
const objectsOfATag = 400

func tagOf(object string) (tag uint64) {
	fmt.Sscanf(object[1:], "%d", &tag)
	return tag / objectsOfATag
}

func cell(object string, i int) string {
	if !sc.largeTags {
		return ownCell(object, i)
	} else if object[0] == 'x' { // half of its accounts are under the next tag
		return fmt.Sprintf("{T%d}%s", tagOf(object)+uint64(i%2), ownCell(object, i))
	}
	return fmt.Sprintf("{T%d}%s", tagOf(object), ownCell(object, i))
}

func ownCell(object string, i int) string {
	switch object[0] {
	case 't', 'v':
		return fmt.Sprintf("{%s}%d", object, i)
	case 'x', 'w':
		return fmt.Sprint(object, ":", i)
	case 'b':
		if keys, known := neighbours.Load(object); known {
			return keys.([4]string)[i]
		}
	}
	return object
}

// Every byte follows from the key and the id. Each limit of the size comes one time in eight.
func value(key string, id uint64) []byte {
	x := id >> 16
	next := func() uint64 {
		x += 0x9e3779b97f4a7c15
		z := (x ^ x>>30) * 0xbf58476d1ce4e5b9
		return z ^ z>>29
	}
	largest := sc.largest
	if key[0] == 'L' {
		largest = 200000
	} else if strings.HasSuffix(key, "small") {
		largest = 64
	}
	size := 64 + int(next()%uint64(largest-63))
	if edge := next() % 8; edge < 2 {
		size = []int{64, largest}[edge]
	}
	v := fmt.Appendf(make([]byte, 0, size+8), "%05d%012x<%s>", id&0xffff, id>>16, key)
	for len(v) < size {
		v = binary.LittleEndian.AppendUint64(v, next())
	}
	return v[:size]
}

func (o *Op) identify(i int, reply any) {
	v, _ := reply.([]byte)
	if o.Got[i] = 0; reply == nil {
		return
	}
	if score, err := strconv.ParseUint(string(v[:smaller(20, int64(len(v)))]), 10, 64); o.Key[0] == 'y' && err == nil && score != 0 {
		o.Got[i] = score
		return
	}
	if len(v) >= 64 {
		balance, _ := strconv.ParseUint(string(v[:5]), 10, 16)
		serial, _ := strconv.ParseUint(string(v[5:17]), 16, 64)
		if o.Got[i] = serial<<16 | balance; bytes.Equal(v, value(cell(o.Key, i), o.Got[i])) {
			return
		}
	}
	promises := append([]int{12}, sc.wrong...)
	if o.Got[i] = 1; sc.narrow {
		promises = sc.wrong
	}
	for _, p := range promises {
		broke(p, "a torn or foreign value", "%s holds %.60q", cell(o.Key, i), reply)
	}
}

const (
	spin      = "for i = 1, tonumber(ARGV[1]) do end "
	incrLua   = "local v = tonumber(redis.call('GET', KEYS[1]) or 0) + 1 " + spin + "redis.call('SET', KEYS[1], v) return v"
	raiseLua  = "redis.call('SET', KEYS[1], ARGV[2]) redis.call('DEL', KEYS[2]) " + spin + "error('on purpose')"
	accounts  = "local a, b, n = redis.call('GET', KEYS[1]), redis.call('GET', KEYS[2]), tonumber(ARGV[2]) " + spin
	transfers = "if not a or not b or tonumber(a:sub(1, 5)) < n then return {a, b, 0} end " +
		"redis.call('SET', KEYS[1], string.format('%05d', a:sub(1, 5) - n) .. ARGV[3]) " +
		"redis.call('SET', KEYS[2], string.format('%05d', b:sub(1, 5) + n) .. ARGV[4]) return {a, b, 1}"
)

// If the key holds what is expected, it is set. A second key gets a receipt in any case. The script works before it reads, or after, or only if it wins, or only if it loses.
func swapLua(variant uint64) string {
	work := [4]string{}
	work[variant%4] = spin
	return fmt.Sprintf("%slocal v = redis.call('GET', KEYS[1]) %sif (v or '') == ARGV[2] then redis.call('SET', KEYS[1], ARGV[3]) %selse %send "+
		"if KEYS[2] then redis.call('SET', KEYS[2], ARGV[4]) end return v", work[0], work[1], work[2], work[3])
}

// The commands of an op. The last one's reply is its result.
func (o *Op) commands() [][]any {
	if o.inCollection() {
		return [][]any{o.collectionCommand()}
	} else if o.inField() {
		return [][]any{o.fieldCommand()}
	}
	key, hash := cell(o.Key, o.Cell), o.Key[0] == 'h' || o.Key[0] == 'm'
	of := func(list ids, i int) []byte {
		if list[i] == 0 {
			return []byte{}
		}
		return value(cell(o.Key, i), list[i])
	}
	eval := func(source string, keys []any, args ...any) []any {
		if o.Spin < 0 {
			source += " --" + strings.Repeat(".", 8200)
		}
		if sc.unnamed {
			return hideKeys(source, keys, append([]any{o.Spin}, args...), int(o.New[o.Cell]>>17)%len(keys))
		}
		return append(append(append([]any{"EVAL", source, len(keys)}, keys...), o.Spin), args...)
	}
	many := func(name string, set uint8, values bool) []any {
		words := []any{name}
		if hash {
			words = append(words, key)
		}
		for _, i := range cells(set) {
			if hash {
				words = append(words, i)
			} else {
				words = append(words, cell(o.Key, i))
			}
			if values {
				words = append(words, of(o.New, i))
			}
		}
		return words
	}
	either := func(plain, inHash []any) []any {
		if hash {
			return inHash
		}
		return plain
	}
	if o.Key == roaming {
		return [][]any{eval(map[bool]string{true: findLua + "return v", false: roamLua}[o.reads()], []any{key})}
	}
	var words []any
	switch o.Cmd {
	case "get", "count":
		words = either([]any{"GET", key}, []any{"HGET", key, o.Cell})
	case "set", "nx", "ifeq", "getset":
		words = append([]any{"SET", key, of(o.New, o.Cell)}, map[string][]any{"nx": {"NX"}, "getset": {"GET"}, "ifeq": {"IFEQ", of(o.Old, o.Cell)}}[o.Cmd]...)
		if o.Deadline != 0 {
			words = append(words, "PXAT", epoch.UnixMilli()+o.Deadline/1e6)
		} else if o.TTL != 0 {
			words = append(words, "PX", o.TTL/1e6)
		}
		words = either(words, []any{"HSETNX", key, o.Cell, words[2]})
	case "del", "getdel":
		words = []any{o.Cmd, key}
	case "clear":
		words = []any{"DEL", key}
	case "delifeq":
		words = []any{o.Cmd, key, of(o.Old, o.Cell)}
	case "expire":
		if words = []any{"PEXPIRE", key, o.TTL / 1e6}; o.Deadline != 0 {
			words = []any{"PEXPIREAT", key, epoch.UnixMilli() + o.Deadline/1e6}
		}
	case "incr":
		words = either([]any{"INCR", key}, []any{"HINCRBY", key, 0, 1})
	case "incr-float":
		words = []any{"INCRBYFLOAT", key, 1}
	case "incr-script":
		words = eval(incrLua, []any{key})
	case "swap":
		if words = eval(swapLua(o.New[0]>>16), []any{key}, of(o.Old, 0), of(o.New, 0)); o.To != 0 {
			words = eval(swapLua(o.New[0]>>16), []any{key, cell(o.Key, o.To)}, of(o.Old, 0), of(o.New, 0), of(o.New, o.To))
		}
	case "raise":
		if words = eval(raiseLua, []any{key, cell(o.Key, o.To)}, of(o.New, o.Cell)); sc.library {
			words = []any{"RAISE", key, cell(o.Key, o.To), of(o.New, o.Cell)}
		}
	case "transfer":
		words = eval(accounts+transfers, []any{key, cell(o.Key, o.To)}, o.Amount, of(o.New, o.Cell)[5:], of(o.New, o.To)[5:])
		if sc.library {
			words = []any{"TRANSFER", key, cell(o.Key, o.To), o.Amount, of(o.New, o.Cell)[5:], of(o.New, o.To)[5:]}
		}
	case "mget":
		words = either(many("MGET", o.Reads, false), many("HMGET", o.Reads, false))
	case "mset":
		words = many("MSET", o.Writes, true)
	case "hset", "msetnx":
		words = many(o.Cmd, o.Writes, true)
	case "mdel":
		words = either(many("DEL", o.Writes, false), many("HDEL", o.Writes, false))
	case "watch":
		return [][]any{{"UNWATCH"}, many("WATCH", o.Watches, false)}
	case "exec":
		commands := [][]any{{"MULTI"}}
		for _, i := range cells(o.Reads) {
			commands = append(commands, []any{"GET", cell(o.Key, i)})
		}
		for _, i := range cells(o.Writes) {
			if o.Spin != 0 {
				commands = append(commands, eval(spin+"return redis.call('SET', KEYS[1], ARGV[2])", []any{cell(o.Key, i)}, of(o.New, i)))
			} else if o.New[i] != 0 {
				commands = append(commands, []any{"SET", cell(o.Key, i), of(o.New, i)})
			} else {
				commands = append(commands, []any{"DEL", cell(o.Key, i)})
			}
		}
		if o.Watches == 0 {
			commands = append([][]any{{"UNWATCH"}}, commands...)
		}
		return append(commands, []any{"EXEC"})
	}
	return [][]any{words}
}

func (o *Op) answer(reply any) {
	if o.inField() {
		reply = asOfKey(reply)
	}
	list, _ := reply.([]any)
	for _, element := range list {
		if failed(element) {
			trouble("%v was answered in part: %s", o, element)
			reply = refusal("UNKNOWN")
		}
	}
	switch e, isError := reply.(refusal); {
	case isError:
		if o.Err, _, _ = strings.Cut(string(e), " "); strings.Contains(string(e), "on purpose") {
			o.Err = "RAISED"
		} else if o.Err == "CLUSTERDOWN" && sc.cluster { // a refusal, in the word that cluster clients know
			o.Err = "UNAVAILABLE"
		} else if o.Err == "OOM" {
			ooms.Add(1)
		} else if !among(o.Err, "UNAVAILABLE UNKNOWN CORRUPT LOST MOVED") && !sc.ruinous {
			broke(16, "an error that the documents do not foresee", "%v: %s", o, e)
		}
		if o.Err != "LOST" && o.Err != "MOVED" {
			if _, seen := errorTexts.LoadOrStore(e, nil); !seen {
				say("  first time, to %s %s: %s", o.Cmd, o.Key, e)
			}
		}
	case among(o.Cmd, "get getset getdel swap"):
		o.identify(o.Cell, reply)
	case among(o.Cmd, "pop move tail"):
		o.Items = elements(o.Key, reply)
	case o.Cmd == "transfer":
		o.identify(o.Cell, list[0])
		o.identify(o.To, list[1])
		o.N = list[2].(int64)
	case reply == "OK" || list != nil:
		for at, i := range cells(o.Reads) {
			o.identify(i, list[at])
		}
		o.N = 1
	default:
		if text, is := reply.([]byte); is {
			o.N, _ = strconv.ParseInt(string(text), 10, 64)
		} else {
			o.N, _ = reply.(int64)
		}
	}
}

func set(key string) *Op { return &Op{Cmd: "set", Key: key, New: ids{fresh(0)}} }
func get(key string) *Op { return &Op{Cmd: "get", Key: key} }

func fill(cmd, key string) *Op {
	return &Op{Cmd: cmd, Key: key, Writes: all4, New: ids{fresh(100), fresh(100), fresh(100), fresh(100)}}
}

func readAll(key string) *Op {
	if strings.Contains("nm", key[:1]) {
		return &Op{Cmd: "count", Key: key}
	} else if strings.Contains("htxvwb", key[:1]) {
		return &Op{Cmd: "mget", Key: key, Reads: all4}
	} else if key[0] == 'l' {
		return &Op{Cmd: "tail", Key: key, Amount: 1}
	}
	return get(key)
}
