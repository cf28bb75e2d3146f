from scenarios.harness.self_judging import add_cases

add_cases(
    "history/cases",
    each_drain_reports_its_own_sends=(
        3,
        "Of two overlapping drains, only the one whose send failed has the error.",
    ),
    a_held_drain_reports_a_failed_send=(
        2,
        "A drain that waits for a hold still reports a send that failed.",
    ),
    every_long_wait_is_explained=(
        2,
        "An old receive that is meant to stay hides no later wait from the log.",
    ),
    half_the_copy_budget_is_accepted=(2, "`send_copy` takes a message of exactly half its budget."),
    no_message_slips_past_a_cancel=(
        3,
        "A cancel also takes a later receive whose set has the same source.",
    ),
    errors_name_the_lost_source=(
        4,
        "Receives from a set that fail during a `readmit` blame the right rank.",
    ),
    sends_stay_in_order_across_close=(
        2,
        "Sends complete in order although the node closes under them.",
    ),
    a_cut_at_the_answer_to_readmit_hangs_nothing=(
        2,
        "A replacement's answer to `readmit` is the first packet that a cut drops.",
    ),
    a_revoke_outlives_its_revoker=(
        30,
        "A revoke reaches every rank although its caller leaves at once.",
    ),
    a_close_revokes_on_request=(30, "`revoke_on_close` reaches every rank."),
    a_restart_revokes_on_request=(
        4,
        "A restart revokes the node's collectives, and a channel that asked for it.",
    ),
    a_member_closes_inside_a_barrier=(
        25,
        "The barrier fails on all members, and the rest can regroup.",
    ),
    members_that_disagree_get_errors=(
        2,
        "Collectives fail if counts, types, operations or sizes differ.",
    ),
)
