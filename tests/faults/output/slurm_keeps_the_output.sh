#!/usr/bin/env bash
# The Slurm recipe. With a full disk under its output, a job must fail and keep its checkpoint. Another loses an idle spare's node, has
# the connection from a node to srun reset, and has its reader pause at the end. It must give every line.
source "$(dirname "$0")/../harness/tellers.sh"
under_slurm 3 <<'END'
sh("mkdir small; mount -t tmpfs -o size=64k none small; cat /dev/zero >small/filler 2>/dev/null || true")
end()
expect_failure("a full disk", status_of(sbatch(2, "small/out")))

start_afresh()
sh("mkfifo pipe")
reader = spawn("exec cat pipe >out")
print_in_each_step(1)
job = sbatch(3, "pipe", "TELLER=1 LANDFALL_SPARES=1")
need(take_steps(), "no work")
spare = next(pid for pid in sh("pgrep -f '^[^ ]*landfall agent'").split() if "SLURM_PROCID=2\0" in read(f"/proc/{pid}/environ"))
spawn(f"lose_node n3 {spare}").wait()
stepd = ancestor(process_of(1), "slurmstepd")
own, peer = re.findall(rf":(\d+) +\S+:(\d+) +users.*pid={stepd},", sh("ss -tnp"))[0]
sh(f"""nft 'add table ip wall; add chain ip wall i {{ type filter hook input priority 0; }}
            add rule ip wall i tcp sport {own} tcp dport {peer} reject with tcp reset'""")
need(take_steps(10), "no work after the reset")
sh("nft delete table ip wall")
reader.send_signal(signal.SIGSTOP)
sh("dd if=/dev/zero of=pipe oflag=nonblock bs=4096 2>/dev/null || true")
tell()
expect_finish_to_wait("while nobody read the result")
reader.send_signal(signal.SIGCONT)
status = status_of(job, 60)
status_of(reader, 5)
expect_all(status, read("out").replace("\0", ""), range(2))
holds("the first job kept its checkpoint, and the second gave every line")
END
