#!/usr/bin/env bash
# A solver in C, on hosts that each have a real sshd.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"

on_hosts() { build ../launcher/wave -O2 -lm && steps ssh_hosts; }
on_a_pool() { build ../launcher/wave -O2 -lm && steps ssh_hosts changing_pool; }
