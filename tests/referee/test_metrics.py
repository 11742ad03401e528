import errno

from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from tensorboard.summary.writer.record_writer import RecordWriter

from swarmpipe.referee.metrics import TENSORBOARD_DIRECTORY_NAME, MetricsWriter


def test_curves_continue_after_a_write_that_a_full_disk_truncated(tmp_path, monkeypatch):
    def write_partial_record(writer, data):
        writer._writer.write(data[:5])
        raise OSError(errno.ENOSPC, "no space left on device")

    metrics = MetricsWriter(tmp_path)
    metrics.write_scalars(1, {"loss": 3.0})
    with monkeypatch.context() as patch:
        patch.setattr(RecordWriter, "write", write_partial_record)
        metrics.write_scalars(2, {"loss": 2.0})
    metrics.write_scalars(3, {"loss": 1.0})
    events = EventAccumulator(str(tmp_path / TENSORBOARD_DIRECTORY_NAME)).Reload().Tensors("loss")
    assert [(event.step, *event.tensor_proto.float_val) for event in events] == [(1, 3.0), (3, 1.0)]
