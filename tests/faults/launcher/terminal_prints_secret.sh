#!/usr/bin/env bash
# The user's ssh configuration asks for a terminal. The job may be refused, but not print its secret.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
secret = "a-secret-of-this-test-0123456789"
Path("secret").touch(0o600)
Path("secret").write_text(secret)
encoded = sh("base64 secret")[:40]
os.environ["LANDFALL_SECRET_FILE"] = f"{folder}/secret"
if not CONTROL:
    configure_ssh("RequestTTY force")
job = Job("", WAVE_STEPS=10)
status = job.wait(40)
need(status is not None, "the job did not end")
shown = [line for line in job.text().splitlines() if secret in line or encoded in line]
seen = f"the launcher gave {status}, and the secret is in {len(shown)} lines of its output"
holds(seen) if not shown and status == 0 else bug(seen)
END
