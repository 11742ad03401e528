import numpy as np

from swarmpipe.protocol.encoding import pack_ids
from swarmpipe.protocol.referee_messages import PathLoss
from swarmpipe.referee.regression import regress_path_effects, score_shortfalls
from swarmpipe.referee.scoring import regress_samples


def create_paths(generator, count):
    return generator.integers(0, 8, (count, 4)) + 8 * np.arange(4)


def test_regression_does_not_blame_the_successor_of_a_harmful_node():
    generator = np.random.default_rng(0)
    paths = create_paths(generator, 8000)
    paths[(paths[:, 1] == 8) & (generator.random(8000) < 0.5), 2] = 16
    effects = 0.3 * generator.standard_normal(8000) + 0.2 * (paths[:, 1] == 8)
    scores = regress_path_effects(paths, effects, np.full(8000, 0.3**-2))
    assert effects[paths[:, 2] == 16].mean() - effects.mean() > 5 * 0.3 / np.sqrt(1000)
    assert scores.pop(8) > 10
    assert max(scores.values()) < 4


def test_probes_reveal_an_effect_that_the_noise_of_training_losses_hides():
    generator = np.random.default_rng(0)

    def create_samples(count, deviation, probe_index):
        return [
            PathLoss(1, pack_ids(path.tolist()), 2 + deviation * generator.normal() + 0.02 * (8 in path), probe_index)
            for path in create_paths(generator, count)
        ]

    training = create_samples(1000, 0.3, None)
    probes = [(sample, sample.loss - 2) for sample in create_samples(200, 0.005, 0)]
    assert regress_samples(training, [])[8] < 3
    assert regress_samples(training, probes)[8] > 6
    assert regress_samples([], []) == {}


def test_node_whose_updates_fall_short_has_the_highest_score():
    generator = np.random.default_rng(0)
    samples = [(node_id, 0.05 * generator.normal() + 0.2 * (node_id == 3)) for node_id in list(range(12)) * 10]
    scores = score_shortfalls(samples)
    assert scores.pop(3) > 6
    assert max(scores.values()) < 3
