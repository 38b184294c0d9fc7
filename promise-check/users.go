// Users whose rights and passwords are replaced again and again, while clients of every gateway try old and new ones.
package main

import (
	"fmt"
	"regexp"
	"sync"
)

const grantsOfAUser = 6

// Grant n gives the password `pw<n>` and the keys `<user>:<n>:*`, and takes all others away. The last deletes the user.
// One that was refused is left out of the list, and one in doubt ends it.
type user struct {
	name   string
	grants []*Op // N is the grant's number
	isOver bool
}

type attempt struct {
	*Op  // N is the grant that it needs
	user *user
}

var staff struct {
	sync.Mutex
	users    []*user
	attempts []attempt
	sessions map[int]*session // by client
}

type session struct {
	*Conn
	user *user
}

func presentUser() (u *user, latest int64) {
	staff.Lock()
	defer staff.Unlock()
	if n := len(staff.users); n == 0 || staff.users[n-1].isOver {
		staff.users = append(staff.users, &user{name: fmt.Sprint("user", n)})
	}
	if u = staff.users[len(staff.users)-1]; len(u.grants) > 0 {
		latest = u.grants[len(u.grants)-1].N
	}
	return
}

func changeRights(d dice) {
	u, latest := presentUser()
	o := &Op{Cmd: "grant", Key: u.name, N: latest + 1, Gateway: d.Intn(sc.gateways), Call: now(), Ret: forever}
	words := []any{"ACL", "SETUSER", u.name, "reset", "on", fmt.Sprint(">pw", o.N), fmt.Sprint("~", u.name, ":", o.N, ":*"), "+@all"}
	if o.N == grantsOfAUser {
		words = []any{"ACL", "DELUSER", u.name}
	}
	conn := dial(pool.gateways[o.Gateway].Addr)
	if conn == nil {
		sleep(20)
		return
	}
	defer conn.Close()
	edit := func(do func()) { staff.Lock(); defer staff.Unlock(); do() }
	edit(func() { u.grants = append(u.grants, o) })
	err := account(conn.call(words...))
	edit(func() {
		if o.Err = err; o.refused() {
			u.grants = u.grants[:len(u.grants)-1]
		} else if err == "" {
			o.Ret = now()
		}
	})
	d.pause(0, 800)
	edit(func() { u.isOver = o.unknown() || err == "" && o.N == grantsOfAUser })
}

func (c *Client) tryRights() {
	u, latest := presentUser()
	staff.Lock()
	s := staff.sessions[c.id]
	staff.Unlock()
	o := &Op{Cmd: c.one("set set script multi get"), N: latest - 1 + c.rng.Int63n(3), Client: c.id, Gateway: c.gateway}
	key := fmt.Sprint(u.name, ":", o.N, ":", lastKey.Add(1))
	if s == nil || s.broken || s.user != u || c.rng.Intn(100) == 0 {
		if s != nil {
			s.Close()
			s.broken = true
		}
		if s = (&session{dial(pool.gateways[c.gateway].Addr), u}); s.Conn == nil {
			sleep(20)
			return
		}
		o.Cmd = "auth"
	}
	commands := map[string][][]any{
		"auth":   {{"AUTH", u.name, fmt.Sprint("pw", o.N)}},
		"set":    {{"SET", key, 1}},
		"get":    {{"GET", key}},
		"script": {{"EVAL", "return redis.call('SET', ARGV[1], 1)", 0, key}},
		"multi":  {{"MULTI"}, {"SET", key, 1}, {"EXEC"}},
	}[o.Cmd]
	o.Key, o.Call = key, now()
	s.send(commands...)
	for range commands {
		if reply := s.receive(); o.Err == "" && isDenial(reply) {
			o.Err = "DENIED"
		} else if o.Err == "" {
			o.Err = account(reply)
		}
	}
	if o.Ret = now(); o.Err != "" && (o.Cmd == "auth" || o.Cmd == "multi" && o.Err != "DENIED") {
		s.Close() // or it would go on as `default`
		s.broken = true
	}
	staff.Lock()
	defer staff.Unlock()
	staff.sessions[c.id], staff.attempts = s, append(staff.attempts, attempt{o, u})
}

// Whether a call that needs grant o.N may be let through, and whether it must be.
func (u *user) permits(o *Op) (may, must bool) {
	for i, grant := range u.grants {
		if grant.N == o.N && o.N != grantsOfAUser {
			next := &Op{Call: forever, Ret: forever}
			if i+1 < len(u.grants) {
				next = u.grants[i+1]
			}
			return o.Ret >= grant.Call && o.Call <= next.Ret, o.Call > grant.Ret && o.Ret < next.Call
		}
	}
	return false, false
}

func auditRights() {
	var denied []any
	let := 0
	for _, a := range staff.attempts {
		may, must := a.user.permits(a.Op)
		expect(56, may || a.Err != "", "a user is served by rights that it does not have", "%v", a.Op)
		expect(56, !must || a.Err != "DENIED", "a user is denied what it has been granted", "%v", a.Op)
		if a.Err == "" {
			let++
		} else if a.refused() {
			denied = append(denied, a.Key)
		}
	}
	if note("of %d users, %d calls were served and %d were not", len(staff.users), let, len(denied)); let == 0 || len(denied) == 0 {
		trouble("no user was both served and denied")
	}
	for ; len(denied) > 0; denied = denied[smaller(100, int64(len(denied))):] {
		keys := denied[:smaller(100, int64(len(denied)))]
		expect(56, number(askUntilAnswered(append([]any{"EXISTS"}, keys...)...)) == 0, "a write stands though it was denied", "one of %v", keys)
	}
}

func rightsAreJudgedRight() bool {
	u := &user{grants: []*Op{{N: 1, Call: 10, Ret: 20}, {N: 2, Call: 40, Ret: 50}}}
	is := func(grant, call, ret int64, may, must bool) bool {
		a, b := u.permits(&Op{N: grant, Call: call, Ret: ret})
		return a == may && b == must
	}
	return is(1, 21, 39, true, true) && is(1, 45, 60, true, false) && is(1, 51, 60, false, false) && is(2, 21, 39, false, false) && is(3, 60, 70, false, false)
}

func init() {
	staff.sessions = map[int]*session{}
	workloads["rights"] = (*Client).tryRights
}

var denial = regexp.MustCompile(`^(NOPERM|WRONGPASS|EXECABORT)|ACL|permission`)

func isDenial(reply any) bool { return failed(reply) && denial.MatchString(fmt.Sprint(reply)) }
