"""The barrier at which the machines of `bench-machines` wait for each other."""

import contextlib
import json
import selectors
import socket
import time

PATIENCE_S = 120
# How long a machine may lag behind all others, in a run that is to lose one.
GRACE_S = 6


def connect(host, port, patience_s=PATIENCE_S):
    deadline = time.time() + patience_s
    while True:
        try:
            return socket.create_connection((host, port), patience_s)
        except OSError:
            if time.time() > deadline:
                raise
            time.sleep(0.1)


class Meeting:
    """A machine that misses a meeting is left out of all later ones. `present` has the others."""

    def __init__(self, stack, me, keeper, port, others):
        self.me, self.is_keeper, self.present = me, me == keeper, [keeper, *others]
        if self.is_keeper:
            with socket.create_server(("", port), backlog=len(others)) as listener:
                listener.settimeout(PATIENCE_S)
                sockets = [listener.accept()[0] for _ in others]
        else:
            sockets = [connect(keeper, port)]
        for link in sockets:
            # The others must outlast the keeper's own wait.
            stack.enter_context(link).settimeout(PATIENCE_S if self.is_keeper else 4 * PATIENCE_S)
        self.links = {link.makefile("rw"): link for link in sockets}

    def meet(self, is_well=True, report=None, losses=0):
        """Returns the keeper's time, whether all are well, and on the keeper everybody's reports by host."""
        mine = {"host": self.me, "is_well": is_well, "report": report}
        if self.is_keeper:
            notes = [mine, *self.gather(losses)]
            answer = [time.time(), all(note["is_well"] for note in notes), [note["host"] for note in notes]]
            for link in self.links:
                print(json.dumps(answer), file=link, flush=True)
        else:
            (link,) = self.links
            print(json.dumps(mine), file=link, flush=True)
            notes, answer = [], json.loads(link.readline())
        now, all_are_well, self.present = answer
        return now, all_are_well, {note["host"]: note["report"] for note in notes}

    def gather(self, losses):
        notes, deadline = {}, time.time() + PATIENCE_S
        with selectors.DefaultSelector() as awaited:
            for link, its_socket in self.links.items():
                awaited.register(its_socket, selectors.EVENT_READ, link)
            while awaited.get_map() and time.time() < deadline:
                if len(self.links) - len(notes) <= losses:
                    deadline = min(deadline, time.time() + GRACE_S)
                for key, _ in awaited.select(deadline - time.time()):
                    awaited.unregister(key.fileobj)
                    with contextlib.suppress(OSError, ValueError):
                        notes[key.data] = json.loads(key.data.readline())
        self.links = {link: self.links[link] for link in notes}
        return notes.values()
