"""Messages, receipts and log records. No module here performs I/O."""
