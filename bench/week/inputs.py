"""Turns bench/week.toml into the model's inputs."""

from typing import Any

from week.model import Costs, World

Table = dict[str, Any]


def world_of(inputs: Table, hosts: int, is_spot: bool) -> World:
    return World(hosts, **inputs["world"], **(inputs["spot"] if is_spot else {}))


def costs_of(inputs: Table, hosts: int, changed: str) -> Costs:
    job, seconds, size = inputs["job"], inputs["seconds"], inputs["hosts"][str(hosts)]
    gib = job["gib"]
    per_gib = inputs["per_gib"][changed]
    take_up = inputs["per_gib"]["take_up"]
    return Costs(
        hold=gib * (per_gib["hold"] + per_gib["cpu"] / job["cores"]),
        save=gib * per_gib["save"] + size["save"],
        notice_a_loss=seconds["notice_a_loss"],
        restore=gib * (inputs["per_gib"]["restore"] + take_up) + size["resume"],
        drain_save=gib * per_gib["drain_save"] + size["save"],
        drain_restore=gib * (inputs["per_gib"]["drain_restore"] + take_up) + size["resume"],
        slow_host=seconds["slow_host"],
        folder=hosts * gib / job["folder_gib_s"],
    )
