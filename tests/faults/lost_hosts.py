"""A detached replay that loses each kind of host in turn. Each comes back a little later."""

from functools import partial
from time import sleep

from campaign import Run, Size, prepare, ranks_on
from changing_pool import make_pool, said, switch_on, text
from ssh_hosts import cut_launcher, heal_launcher, power_off
from verdicts import bug, holds, need, note

FAN_OUT = 4  # So the agent of host 1 starts those of the hosts 8 to 11.
BEYOND_ANY_TIMEOUT = 15


class Losses(Run):
    def expect_no_effect(self, what: str, seen: int) -> None:
        before = self.progress()
        self.wait(lambda: self.progress() > before, f"work after the loss of {what}")
        if len(self.views()) > seen:
            bug(f"the loss of {what} has ended a view: {said()[-5:]}")
        note(f"{what}: no view has ended")

    def lose_the_launchers_host(self) -> None:
        seen = len(self.views())
        cut_launcher()
        sleep(BEYOND_ANY_TIMEOUT)
        heal_launcher()
        self.expect_no_effect("the launcher's host", seen)

    def lose_an_idle_spare(self) -> None:
        host, seen = self.all[-1], len(self.views())
        need(not ranks_on(host), "the last spare is not idle")
        power_off(host)
        sleep(BEYOND_ANY_TIMEOUT)
        switch_on(host)
        self.expect_no_effect("an idle spare", seen)

    def lose(self, host: int) -> None:
        power_off(host)
        self.later(partial(switch_on, host))

    def lose_a_parent(self) -> None:
        self.lose(1)

    def lose_a_plain_host(self) -> None:
        self.lose(7)

    def lose_the_next_in_line(self) -> None:
        self.lose(8)

    def lose_the_keepers_host_and_another(self) -> None:
        self.lose(next(host for host in self.workers(2) if host != self.supervisor()))
        self.lose_the_keepers_host()


def lose_each_kind(size: Size) -> None:
    make_pool(size.hosts + size.spares, size.hosts + size.spares)
    _, digest = prepare(size)
    run = Losses(size, "losses", f"--fan-out {FAN_OUT}")
    run.wait(lambda: run.progress() > 0, "the first save")
    run.lose_the_launchers_host()
    run.lose_an_idle_spare()
    for blow in (
        run.lose_a_parent,
        run.lose_a_plain_host,
        run.lose_the_next_in_line,
        run.lose_the_keepers_host,
        run.lose_the_keepers_host_and_another,
    ):
        run.strike(blow, due=1)
    took = run.finish(digest)
    takeovers = text().count("has taken over")
    holds(f"the right digest after {len(run.views())} views, {takeovers} takeovers, {took:.0f} s")
