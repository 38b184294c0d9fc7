// Pipelines of all kinds of writes on keys that only their client uses. So each answer follows from those before it.
package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
)

const errandKeys = 8

// What a client's keys hold. It takes new ones after a write in doubt.
type errandBook struct {
	name     string
	held     map[string]string // by database and key
	database int
	lines    []string // all that was sent and answered
}

var errandBooks sync.Map // by client

// Runs a command on the book, and returns Redis's answer as `shown` gives it.
func (b *errandBook) run(words []any) string {
	if words[0] == "SELECT" {
		b.database = words[1].(int)
		return "OK"
	}
	key := fmt.Sprint(b.database, words[1])
	old, had := b.held[key]
	read := map[bool]string{true: old, false: "<nil>"}[had]
	switch words[0] {
	case "GET":
		return read
	case "SET":
		b.held[key] = words[2].(string)
		return "OK"
	case "GETSET":
		b.held[key] = words[2].(string)
		return read
	case "SETNX":
		if had {
			return "0"
		}
		b.held[key] = words[2].(string)
		return "1"
	case "APPEND":
		b.held[key] += words[2].(string)
		return fmt.Sprint(len(b.held[key]))
	case "INCR":
		n, err := strconv.ParseInt(old, 10, 32)
		if had && err != nil {
			return "ERR"
		}
		b.held[key] = fmt.Sprint(n + 1)
		return b.held[key]
	case "MOVE":
		target := fmt.Sprint(words[2], words[1])
		if _, isTaken := b.held[target]; target == key {
			return "ERR"
		} else if isTaken || !had {
			return "0"
		}
		b.held[target] = old
	case "RPUSHX":
		return map[bool]string{true: "WRONGTYPE", false: "0"}[had]
	}
	delete(b.held, key)
	return map[bool]string{true: "1", false: "0"}[had]
}

func shown(reply any) string {
	if text, is := reply.([]byte); is {
		return string(text)
	} else if failed(reply) {
		return strings.Fields(fmt.Sprint(reply))[0]
	}
	return fmt.Sprint(reply)
}

func (c *Client) errands() {
	found, _ := errandBooks.LoadOrStore(c.id, &errandBook{name: fmt.Sprint("errand", lastKey.Add(1), "-"), held: map[string]string{}})
	book := found.(*errandBook)
	book.database = 0 // if the last SELECT was refused, this is a new connection
	commands := make([][]any, 2+c.rng.Intn(1<<(1+c.rng.Intn(7))))
	for i := range commands {
		name := c.one("SET SET SET INCR INCR INCR INCR APPEND SETNX GETSET DEL DEL RPUSHX GET")
		if commands[i] = []any{name, fmt.Sprint(book.name, c.rng.Intn(errandKeys))}; name == "APPEND" {
			commands[i] = append(commands[i], "x")
		} else if !among(name, "INCR DEL GET") {
			commands[i] = append(commands[i], fmt.Sprint(1+c.rng.Intn(1e6)))
		}
		if other := c.rng.Intn(3) * 7; sc.databases && c.rng.Intn(4) == 0 {
			commands[i] = [][]any{{"SELECT", other}, {"MOVE", commands[i][1], other}}[c.rng.Intn(2)]
		}
	}
	if sc.databases {
		commands = append(commands, []any{"SELECT", 0})
	}
	replies := c.exchange(commands...)
	for i, reply := range replies {
		got := shown(reply)
		book.lines = append(book.lines, fmt.Sprintf("%.3f %d: %v -> %s", float64(now())/1e9, i, commands[i], got))
		if among(got, "ERR WRONGTYPE") {
			reply = nil
		}
		if err := account(reply); inDoubt(err) {
			errandBooks.Delete(c.id)
			return
		} else if err == "" {
			if want := book.run(commands[i]); !expect(sc.wrong[0], got == want, "a pipeline's answer does not follow from those before it", "%s, not %s, to %v", got, want, commands[i]) {
				must(os.WriteFile(*outDir+"/"+book.name+"calls.txt", []byte(strings.Join(book.lines, "\n")), 0o644))
				errandBooks.Delete(c.id)
				return
			}
		}
	}
}

// A token is moved between three databases. It is always in exactly one.
func (c *Client) passToken() {
	two := c.rng.Perm(3)
	commands := [][]any{{"SELECT", 1 + two[0]}, {"MOVE", "token", 1 + two[1]}, {"SELECT", 0}}
	if c.rng.Intn(2) == 0 {
		commands = [][]any{{"MULTI"}}
		for database := 1; database <= 3; database++ {
			commands = append(commands, []any{"SELECT", database}, []any{"EXISTS", "token"})
		}
		commands = append(commands, []any{"SELECT", 0}, []any{"EXEC"})
	}
	if replies := c.exchange(commands...); replies != nil {
		if seen, is := replies[len(replies)-1].([]any); is {
			expect(57, number(seen[1])+number(seen[3])+number(seen[5]) == 1, "a key that moves is in no database, or in two", "%v", seen)
		}
	}
}

func placeToken(dice) {
	askUntilAnswered("EVAL", "redis.call('SELECT', 1) return redis.call('SET', 'token', 1)", 0)
}

func auditErrands() {
	errandBooks.Range(func(_, found any) bool {
		book := found.(*errandBook)
		book.database = 0
		for i := 0; i < errandKeys; i++ {
			read := []any{"GET", fmt.Sprint(book.name, i)}
			got, want := shown(askUntilAnswered(read...)), book.run(read)
			expect(sc.wrong[0], got == want, "a key is not as its pipelines have left it", "%s is %s, not %s", read[1], got, want)
		}
		return true
	})
}

func init() { workloads["errands"], workloads["token"] = (*Client).errands, (*Client).passToken }
