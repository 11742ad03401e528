"""The fault schedules. Machines 0 to 2 are coordinators, 3 has both referees, the relay and the operator, and the
others have one worker for each of three stages. Power losses, disk limits and packet loss come from outside."""

from collections import namedtuple

# method names a method of Machine. With trigger, the machine first waits for a new log entry of that type,
# a worker's SUBMISSION, or a referee's EVIDENCE file.
Action = namedtuple("Action", "start_s duration_s machines method argument trigger", defaults=[None])
# cheaters maps a machine to the strategy and the start time of its additional worker.
Schedule = namedtuple("Schedule", "duration_s cheaters actions")
COORDINATORS, OPERATOR, LAB, HOSTS = [0, 1, 2], [3], [0, 1, 2, 3], [4, 5, 6, 7, 8, 9]
SUBMISSION, EVIDENCE = "submission", "evidence"
DAY_S = 86400


def partition_machines(start_s, duration_s, left, right):
    return [
        Action(start_s, duration_s, left, "drop_packets", right),
        Action(start_s, duration_s, right, "drop_packets", left),
    ]


def isolate_machine(start_s, duration_s, index):
    return partition_machines(start_s, duration_s, [index], [other for other in LAB + HOSTS if other != index])


def schedule_command(start_s, command):
    return Action(start_s, 0, OPERATOR, "run_command", command)


def schedule_rollback(start_s):
    return Action(start_s, 0, OPERATOR, "roll_back", 6)


SCHEDULES = {
    # Machine 0 has 10 IOPS from 40 s to 110 s.
    "earlier_faults": Schedule(
        610,
        {},
        [
            schedule_rollback(47),
            *partition_machines(120, 100, ["leader"], ["follower"]),
            *partition_machines(235, 40, HOSTS[:2], HOSTS[2:]),
            Action(290, 55, ["leader"], "shift_clock", -DAY_S),
            Action(295, 55, HOSTS[2:], "kill_stage", 1),
            Action(365, 5, ["leader"], "shift_clock", 60 * DAY_S),
            schedule_command(378, "ledger export lab --accounts --since 2027-01-01 --before 2027-02-01"),
            schedule_command(380, "ledger export lab --accounts --since 2027-02-01 --before 2027-03-01"),
            Action(385, 45, OPERATOR, "kill_processes", "referee"),
            Action(392, 1, HOSTS, "kill_processes", "worker"),
            schedule_rollback(399),
            schedule_command(460, "admin finish lab"),
            Action(459, 95, LAB, "drop_packets", HOSTS, "FinishRequested"),
            Action(467, 88, HOSTS, "drop_packets", LAB),
            schedule_command(603, "ledger export lab --accounts --since 2027-01-01 --before 2027-02-01"),
            schedule_command(605, "ledger export lab --accounts --since 2027-02-01 --before 2027-03-01"),
        ],
    ),
    # All machines lose power at 110 s.
    "open_dispute": Schedule(
        200,
        {4: ("zero_update", 35), 5: ("random_update", 35)},
        [
            Action(30, 85, OPERATOR, "kill_processes", "referee"),
            schedule_command(105, "admin finish lab"),
            schedule_command(125, "admin finish lab"),
        ],
    ),
    # Links have 2% loss and a round trip of 100 ms. Power fails on all machines at 183 s, 290 s and 483 s,
    # on machines 0 and 1 at 340 s, and on machines 6 and 7 at 130 s.
    "mixed_faults": Schedule(
        580,
        {4: ("skip_layers", 50), 5: ("bad_aggregate", 165), 8: ("stale_weights", 275), 9: ("bad_contribution", 395)},
        [
            Action(50, 20, ["leader"], "drop_packets", COORDINATORS),
            Action(80, 25, HOSTS, "drop_packets", [1]),
            *partition_machines(110, 25, [0, 4, 5, 6], [1, 2, 3, 7, 8, 9]),
            *(action for start_s in range(145, 170, 6) for action in isolate_machine(start_s, 3, 1)),
            schedule_rollback(180),
            schedule_rollback(230),
            Action(229, 8, ["leader"], "kill_processes", "coordinator", "RollbackRequested"),
            Action(229, 30, OPERATOR, "kill_processes", "referee", "RollbackRequested"),
            Action(285, 35, OPERATOR, "kill_processes", "referee"),
            Action(360, 15, ["leader"], "freeze_processes", ""),
            Action(360, 50, [3, 6], "shift_clock", 60 * DAY_S),
            Action(360, 50, [7], "shift_clock", -60 * DAY_S),
            Action(385, 30, HOSTS[:2], "drop_packets", HOSTS[2:]),
            *partition_machines(425, 35, HOSTS[:3], HOSTS[3:]),
            schedule_command(478, "admin finish lab"),
            Action(477, 3, ["leader"], "kill_processes", "coordinator", "FinishRequested"),
            schedule_command(505, "admin finish lab"),
        ],
    ),
    "referee_links": Schedule(
        300,
        {4: ("zero_update", 55)},
        [
            *partition_machines(45, 135, OPERATOR, HOSTS),
            *partition_machines(50, 20, HOSTS[:3], HOSTS[3:]),
            schedule_command(85, "admin finish lab"),
        ],
    ),
    "supervisor_links": Schedule(
        180,
        {4: ("zero_update", 48)},
        [
            schedule_command(50, "admin finish lab"),
            Action(49, 100, [1], "drop_packets", HOSTS, "TrainingEnded"),
            Action(49, 100, [2], "drop_packets", OPERATOR + HOSTS[:3], "TrainingEnded"),
        ],
    ),
    # Unlike in referee_links, only one host's checks need the referee.
    "few_referee_checks": Schedule(
        230,
        {4: ("zero_update", 50)},
        [
            *partition_machines(30, 130, OPERATOR, HOSTS),
            Action(30, 15, HOSTS[-1:], "kill_processes", "worker"),
            schedule_command(70, "admin finish lab"),
        ],
    ),
    "rollback_links": Schedule(
        230,
        {},
        [
            *partition_machines(35, 60, OPERATOR, HOSTS),
            schedule_rollback(35),
            Action(120, 25, ["follower"], "kill_processes", "etcd"),
            Action(160, 30, OPERATOR, "freeze_processes", "relay"),
            Action(163, 25, ["leader"], "kill_processes", "coordinator"),
            schedule_command(205, "admin finish lab"),
        ],
    ),
    # The finish is early, so that many audits of probation are open.
    "finish_outage": Schedule(
        260,
        {},
        [
            schedule_command(35, "admin finish lab"),
            Action(34, 95, LAB, "drop_packets", HOSTS, "FinishRequested"),
            Action(42, 88, HOSTS, "drop_packets", LAB),
        ],
    ),
    # Links have 2% loss and a round trip of 100 ms.
    "worker_partitions": Schedule(
        330,
        {},
        [
            *partition_machines(28, 60, HOSTS[:3], HOSTS[3:]),
            *partition_machines(105, 60, HOSTS[:2], HOSTS[2:]),
            Action(180, 50, HOSTS[4:], "drop_packets", HOSTS[:4]),
            schedule_command(235, "admin finish lab"),
        ],
    ),
    # The six hosts lose power at 25, 50 and 75 s, and all machines at 100 and 125 s. Workers freeze at a submission.
    "submission_power_loss": Schedule(
        200,
        {5: ("bad_aggregate", 130)},
        [
            *(Action(start_s, 15, HOSTS, "freeze_processes", "worker", SUBMISSION) for start_s in range(22, 123, 25)),
            schedule_command(175, "admin finish lab"),
        ],
    ),
    # All machines lose power at 55 s, after a conviction that reached no coordinator. The cheater never returns.
    "conviction_power_loss": Schedule(
        125,
        {4: ("zero_update", 35)},
        [
            Action(34, 40, OPERATOR, "isolate_referees", COORDINATORS, EVIDENCE),
            Action(53, 100, [4], "kill_processes", "worker-4-cheater"),
            Action(53, 42, OPERATOR, "kill_processes", "referee"),
            schedule_command(65, "admin finish lab"),
        ],
    ),
    "relay_outage": Schedule(
        145,
        {},
        [
            Action(22, 100, OPERATOR, "kill_processes", "relay"),
            Action(24, 2, HOSTS[-2:], "kill_processes", "worker", SUBMISSION),
            schedule_command(26, "admin finish lab"),
        ],
    ),
    # The frozen host's audits and the cheater's dispute need a referee, which has copied the last step.
    "late_referee_partition": Schedule(
        175,
        {4: ("zero_update", 30)},
        [
            Action(27, 25, HOSTS[-1:], "freeze_processes", "worker", SUBMISSION),
            Action(31, 21, [4], "freeze_processes", "worker-4-cheater", SUBMISSION),
            schedule_command(32, "admin finish lab"),
            *partition_machines(48, 95, OPERATOR, HOSTS),
        ],
    ),
    # Five of the six hosts leave for good, with open audits.
    "forced_finish": Schedule(
        145,
        {9: ("zero_update", 24)},
        [
            Action(22, 20, OPERATOR, "kill_processes", "referee"),
            Action(33, 150, HOSTS[:5], "kill_processes", "worker", SUBMISSION),
            schedule_command(35, "admin finish lab"),
            schedule_command(132, "ledger unverified lab"),
            schedule_command(134, "admin compensate lab --all --reason forced"),
            schedule_command(138, "admin compensate lab --all --reason repeated"),
        ],
    ),
    # Forgers of unpaid values, followed by shorter versions of the faults in earlier_faults.
    "forged_tiles": Schedule(
        290,
        {4: ("bad_aggregate", 20), 5: ("withhold_evidence", 20), 6: ("bad_contribution", 20)},
        [
            *partition_machines(90, 40, ["leader"], ["follower"]),
            *partition_machines(140, 30, HOSTS[:2], HOSTS[2:]),
            Action(180, 35, ["leader"], "shift_clock", -DAY_S),
            Action(185, 30, HOSTS[2:], "kill_stage", 1),
            Action(222, 5, ["leader"], "shift_clock", 60 * DAY_S),
            schedule_command(232, "ledger export lab --accounts --since 2027-01-01 --before 2027-02-01"),
            schedule_rollback(240),
            schedule_command(260, "admin finish lab"),
        ],
    ),
}
