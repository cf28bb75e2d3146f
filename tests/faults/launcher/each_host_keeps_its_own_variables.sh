#!/usr/bin/env bash
# Each host's login sets LANDFALL_RACK and LANDFALL_INTERFACE, and so the launcher's has a rack too. Each rank must get those of its
# own host, and the user's other variables, however the job is launched. CONTROL=1 does not detach, and gives the launcher no rack.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(3, listed=3)
for host in range(3):
    refuse_logins(host)
    config = Path(f"sshd{host}.conf")
    config.write_text(config.read_text().replace("SetEnv", f"SetEnv LANDFALL_RACK=r{host} LANDFALL_INTERFACE={address(host)}"))
    start_sshd(host)
Path("rank").write_text(f'echo "$LANDFALL_RACK $LANDFALL_INTERFACE $LANDFALL_JOIN_TIMEOUT" >>seen; WAVE_STEPS=2 exec {folder}/wave')
wanted = [f"r{host} {address(host)} 9s" for host in range(3)]
os.environ["LANDFALL_JOIN_TIMEOUT"] = "9s"
launches = [("", "")] if CONTROL else [("", "--detach --restart"), ("", "--detach"), ("LANDFALL_RACK=own", "")]
for number, (variable, options) in enumerate(launches):
    status = launch(f"env {variable} landfall run --hosts hosts --job-dir job{number} {options} -- sh rank").wait()
    if "--detach" in options:
        status = status or launch(f"landfall attach job{number}").wait()
    seen = sorted(Path("seen").read_text().splitlines())
    if status != 0 or seen != wanted:
        bug(f"with '{variable}{options}' the job gave {status}, and its ranks had {seen}")
    Path("seen").unlink()
holds("each rank had its own host's variables")
END
