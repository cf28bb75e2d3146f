import os
import re
import shutil
import subprocess

from scenarios.harness.catalogue import scenario
from scenarios.harness.system import attempt
from scenarios.harness.verdict import need, verdict


def on_two_ranks(command: str) -> subprocess.CompletedProcess[str]:
    os.environ["LANDFALL_JOIN_TIMEOUT"] = "3"
    launch = attempt(f"landfall run -n 2 -- {command}", 60)
    print(launch.stdout)
    return launch


@scenario(cores=2)
def a_cleared_environment_is_no_job_of_one(control: bool = False) -> str:
    """A wrapper clears the environment. The launch must not succeed as two jobs of one rank."""
    wrapper = "env" if control else "env -i"
    launch = on_two_ranks(f"{wrapper} {shutil.which('names_program')} first")
    alone = launch.stdout.count("of 1 got")
    return verdict(launch.returncode or not alone, f"{alone} ran alone, status {launch.returncode}")


@scenario(cores=2)
def accepted_records_are_not_dropped_in_silence(control: bool = False) -> str:
    """What `send_copy` accepted arrives or the job fails, even if the sender never drains."""
    launches = [on_two_ranks("names_program records" + " waits" * control) for _ in range(8)]
    succeeded = [launch for launch in launches if launch.returncode == 0]
    lossy = [launch for launch in succeeded if "received 1000\n" not in launch.stdout]
    return verdict(
        not lossy, f"{len(succeeded)} of 8 succeeded, and {len(lossy)} of them lost records"
    )


@scenario(cores=2)
def a_skipped_program_does_not_mix_two(control: bool = False) -> str:
    """One rank skips a script's first program. Its second must not join the other rank's first."""
    for name in "a", "b":
        shutil.copy(need(shutil.which("names_program"), "it is not built"), name)
    skips = "false" if control else '[ "$LANDFALL_RANK" = 1 ]'
    output = on_two_ranks(f"sh -c '{skips} || ./a first; ./b second'").stdout
    if re.search("first of 2 got second|second of 2 got first", output):
        return verdict(False, "two programs swapped messages")
    need(
        re.search("refused|second of 2 got second", output), "nothing ran, and nothing was refused"
    )
    return "the programs stayed apart"
