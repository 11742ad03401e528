"""Open bugs of datasets, of retention and of the dashboard."""

import pytest

from swarmpipe.config.defaults import create_config
from swarmpipe.data.dataset import Dataset
from swarmpipe.data.mixture import create_mix
from swarmpipe.data.writer import select_split, write_dataset
from swarmpipe.runtime.errors import UserError
from tests.dashboard.synthetic_run import SyntheticRun


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="client-5: datasets without a tokenizer are not compared")
def test_mix_does_not_train_on_the_report_documents_of_another_dataset(tmp_path):
    documents, fractions = [b"document %d\n" % index for index in range(4000)], {"first": 0.04, "second": 0.01}
    for name, fraction in fractions.items():
        write_dataset(tmp_path / name, documents, vocabulary_size=256, tokenizer_json=None, heldout_fraction=fraction)
    config = create_config({"model": "tiny", "stage_count": 2})
    try:
        create_mix(Dataset.open(str(tmp_path / "first")), {str(tmp_path / name): 1.0 for name in fractions}, config)
    except UserError:
        return
    training_lines = {line for path in (tmp_path / "second").glob("*.tokens") for line in path.open("rb")}
    assert not {item for item in documents if select_split(item, fractions["first"]) == "report"} & training_lines


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="dashboard-8: the chart has one count for each step")
def test_worker_chart_shows_an_outage_between_two_steps(tmp_path):
    run = SyntheticRun(tmp_path, stage_count=2, replica_count=8)
    run.keep_replicas([0, 1], 1)
    run.get_status()
    run.observed = {}
    run.save_steps(1)
    assert min(count for _, count in run.get_status().worker_counts) <= 2
