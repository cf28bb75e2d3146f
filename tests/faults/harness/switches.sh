#!/usr/bin/env bash
# Detours and second cards.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"

lab() { build ../network/talk && steps switched_hosts; }
