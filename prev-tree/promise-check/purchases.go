// Purchases: transactions across tags that all share one key. Each counts itself in `sold`, in a wallet, and in an order of its own.
// The history of `sold` is judged as any counter's.
package main

import (
	"fmt"
	"strconv"
	"sync"
)

const (
	sold        = "n9"
	wallets     = 8
	purchaseLua = "local n = redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2]) redis.call('INCR', KEYS[3] or ARGV[2]) " +
		"if ARGV[1] == 'hold' then redis.call('EXPIRE', KEYS[2], 3600) elseif ARGV[1] == 'raise' then error('on purpose') end return n"
)

var orders sync.Map // of each order's key, its call

func number(reply any) int64 {
	if text, is := reply.([]byte); is {
		n, _ := strconv.ParseInt(string(text), 10, 64)
		return n
	}
	n, _ := reply.(int64)
	return n
}

func readBooks() []any {
	words := []any{"MGET", sold}
	for i := 0; i < wallets; i++ {
		words = append(words, fmt.Sprint("wallet", i))
	}
	return words
}

func checkBooks(books []any) (count int64) {
	for _, wallet := range books[1:] {
		count += number(wallet)
	}
	expect(45, count == number(books[0]), "the wallets do not add up to what was sold", "%s", books)
	return
}

func (c *Client) purchase() {
	order, wallet := fmt.Sprint("order", lastKey.Add(1)), fmt.Sprint("wallet", c.rng.Intn(wallets))
	way := c.one("script script script script script hold hold raise raise undeclared multi multi multi misfit watch books")
	commands := [][]any{{"MULTI"}, {"INCR", sold}, {"INCR", order}, {"INCR", wallet}, {"EXEC"}}
	o := &Op{Cmd: "incr", Key: sold, Client: c.id, Gateway: c.gateway, Call: now()}
	switch way {
	case "script", "hold", "raise":
		commands = [][]any{{"EVAL", purchaseLua, 3, sold, order, wallet, way}}
	case "undeclared":
		commands = [][]any{{"EVAL", purchaseLua, 2, sold, order, way, wallet}}
	case "misfit": // EXEC goes on past a command that fails
		commands = append(commands[:2:2], append([][]any{{"LPUSH", sold, "x"}}, commands[2:]...)...)
	case "watch":
		commands, o.Piped = append([][]any{{"WATCH", sold}, {"GET", sold}}, commands...), true
	case "books":
		commands, o.Cmd = [][]any{readBooks()}, "count"
	}
	replies := c.exchange(commands...)
	if o.Ret = now(); replies == nil {
		return
	}
	reply := replies[len(replies)-1]
	if list, is := reply.([]any); is {
		if reply = list[0]; way == "books" {
			checkBooks(list)
		} else if way == "watch" && !failed(replies[0]) && !failed(replies[1]) {
			expect(19, number(reply) == number(replies[1])+1, "EXEC ran though a watched key had changed", "%s: %v", order, replies)
		}
		for i, element := range list {
			expect(45, failed(element) == (way == "misfit" && i == 1), "a purchase has the wrong error", "%s: %v", way, list)
		}
	}
	if reply == nil && way == "watch" {
		o.Err = "RAISED"
	} else if o.answer(reply); o.Err == "" || o.Err == "RAISED" {
		expect(45, (o.Err == "RAISED") == (way == "raise"), "a purchase has another's outcome", "%s: %v", way, o)
	}
	if c.remember(o); way != "books" {
		orders.Store(order, o)
	}
}

func onSale(d dice) {
	sell := func(promise int, name string) {
		defer serving(promise, name, anyCall)()
		sleep(8000)
		say("%s: %d sold so far", name, number(ask(pool.gateways[0].Addr, "GET", sold)))
	}
	sell(29, "nothing fails")
	defer isolateBy(0, d.node("box"))()
	sell(22, "one box is dead")
}

func auditPurchases() {
	var placed int64
	batch, calls := []any{"MGET"}, []*Op{}
	read := func() {
		for i, reply := range askUntilAnswered(append(batch, "nothing")...).([]any)[:len(calls)] {
			o, n := calls[i], number(reply)
			placed += n
			expect(45, n == 1 && !o.refused() || n == 0 && o.Err != "", "an order is lost, doubled, or stands though it was refused", "%s is %d: %v", batch[i+1], n, o)
		}
		batch, calls = batch[:1], nil
	}
	orders.Range(func(order, call any) bool {
		if call.(*Op).unknown() {
			askUntilAnswered("INCRBY", order, 0) // settles it
		}
		if batch, calls = append(batch, order), append(calls, call.(*Op)); len(calls) == 100 {
			read()
		}
		return true
	})
	read()
	count := checkBooks(askUntilAnswered(readBooks()...).([]any))
	expect(45, placed == count, "the orders do not add up to what was sold", "%d, not %d", placed, count)
	if note("%d purchases stand", placed); placed == 0 {
		trouble("nothing was sold")
	}
}
