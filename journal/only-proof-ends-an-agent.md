# Only proof, or one long silence, ends an agent

## The problem

Model-made tests ended whole jobs with [a second of resets](bugs/resets-end-every-agent.md), while a new supervisor
[waited 34 s](bugs/new-supervisor-waits-for-a-dead-agent.md) for an agent that was plainly gone. The code guessed from closed connections,
and three clocks of about 34 s each had their own idea of when to start.

## Options

| Option | Why not, or why |
|---|---|
| Always wait out the 34 s | Safe and smallest. But a killed launcher's ranks would hold their ports for over a minute, and a reboot would break the 20 s |
| A refusal that lasts for 5 s | A firewall may refuse for longer, and an outage of under 30 s must end no rank |
| The orderly end of the carrier itself | ssh's streams end the same way for both causes. A process that dies with unread output resets its TCP connection |
| All links over TCP | Output would travel in clear |
| **A lifeline, and a new agent on trial** | Chosen. The first proves the end of a process in both directions, and the second a reboot |

Only the last was built.

The first lifeline proved nothing in one direction, since the caller's socket is set to reset on close. The trial hid that wherever the
supervisor starts the agents. A test in which the trial could not enter its folder showed it.

## The clocks

The council's clock is gone. An agent of a lasting job counts from the last pulse of a supervisor that half follow, and its end takes its
supervisor along. Such a supervisor gives up no agent meanwhile, or it would refuse those that come back. So a minority now lasts as long as
any orphan: 68 s if its ranks have checkpoints in memory, where it had 32.

Two shorter thresholds on the same silence remain. After 8.5 s the pool stops counting on a spare, and after 17 s a host no longer counts
for the majority that retires another's ranks. Using "heard" for the second would let a killed agent and a hiccup end a job.
