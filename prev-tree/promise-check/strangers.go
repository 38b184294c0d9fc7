// Two gateways that have never seen each other, of which one publishes and the other has a subscriber.
package main

// One gateway is paused or dead while another starts and takes a subscriber. That loses the boxes just as the first comes back.
// The subscriber may miss what the first then publishes, but must not get a third gateway's later message.
func strangers(dice) {
	absent, home, third := pool.gateways[0], pool.gateways[1], pool.gateways[2]
	for round := 0; round < 6; round++ {
		ask(absent.Addr, "PUBLISH", "news", 0)
		ask(third.Addr, "PUBLISH", "news", 0)
		comeBack := isolateBy(map[bool]int{true: 0, false: 1}[round%3 == 2], absent)
		restart([]*Node{home})
		var subscriber *Conn
		if !until(10, func() bool { subscriber = listen(home, "news"); return subscriber != nil }) {
			panic("cannot subscribe")
		}
		sleep(500)
		injected("cut-gateway")
		lift := rule{nil, home, true, true, "hold", 0}.impose()
		comeBack()
		for limit := now() + 10e9; failed(ask(absent.Addr, "PING")) && now() < limit; {
			sleep(2)
		}
		first := ask(absent.Addr, "PUBLISH", "news", 1)
		ask(third.Addr, "PUBLISH", "news", 2)
		words, _ := subscriber.receive().([]any)
		expect(48, failed(first) || len(words) < 3 || number(words[2]) != 2, "a subscriber missed a message, and got a later one", "in round %d", round)
		subscriber.Close()
		lift()
		sleep(2000)
	}
}
