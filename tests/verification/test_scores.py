import numpy as np

from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import PathLoss
from swarmpipe.referee.path_scores import ALARM_SCORE
from swarmpipe.referee.scoring import score_samples


def create_paths(generator, count):
    return generator.integers(0, 8, (count, 4)) + 8 * np.arange(4)


def create_samples(paths, losses, probe_index=None):
    """The samples are spread over eight steps, in order."""
    return [
        PathLoss(8 * index // len(paths), pack_ids(path.tolist()), loss, probe_index)
        for index, (path, loss) in enumerate(zip(paths, losses, strict=True))
    ]


def list_alarmed_ids(training, probes=()):
    return {node_id for node_id, score in score_samples(training, probes).items() if score >= ALARM_SCORE}


def test_honest_nodes_raise_no_alarm_with_heavy_tailed_and_falling_losses():
    alarm_count = 0
    for seed in range(50):
        generator = np.random.default_rng(seed)
        losses = generator.lognormal(0, 1, 1000) + np.linspace(3, 1, 1000)
        alarm_count += len(list_alarmed_ids(create_samples(create_paths(generator, 1000), losses)))
    assert alarm_count < 0.005 * 50 * 32


def test_several_cheaters_do_not_implicate_the_nodes_wired_to_them():
    generator = np.random.default_rng(0)
    paths = create_paths(generator, 4000)
    paths[(paths[:, 1] == 8) & (generator.random(4000) < 0.7), 2] = 16
    losses = np.where(np.isin(paths, [0, 8, 17]).any(1), 5, 2) + 0.3 * generator.standard_normal(4000)
    assert list_alarmed_ids(create_samples(paths, losses)) == {0, 8, 17}


def test_cheater_that_ruins_one_path_in_twenty():
    generator = np.random.default_rng(0)
    paths = create_paths(generator, 2000)
    losses = generator.normal(2, 0.3, 2000) + 3 * ((paths[:, 1] == 8) & (generator.random(2000) < 0.05))
    assert list_alarmed_ids(create_samples(paths, losses)) == {8}


def test_probes_reveal_an_effect_that_the_noise_of_training_losses_hides():
    generator = np.random.default_rng(0)
    paths = create_paths(generator, 1000)
    effects = 0.02 * (paths[:, 1] == 8)
    training = create_samples(paths, generator.normal(2, 0.3, 1000) + effects)
    probe_effects = (generator.normal(0, 0.005, 1000) + effects)[:200]
    probes = list(zip(create_samples(paths[:200], 2 + probe_effects, 0), probe_effects, strict=True))
    assert (list_alarmed_ids(training), list_alarmed_ids(training, probes)) == (set(), {8})


def test_equal_or_absent_losses_raise_no_alarm():
    paths = np.sort(create_paths(np.random.default_rng(0), 1000), axis=0)
    assert list_alarmed_ids(create_samples(paths, np.ones(1000))) == list_alarmed_ids([]) == set()
