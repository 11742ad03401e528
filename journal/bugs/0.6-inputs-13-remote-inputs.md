# inputs-13, -15, -16: three faults of remote inputs

**Found by** an independent test of the inputs.

**How it showed.** `data prepare` downloaded 76.8 MB for 14.9 MB from `hf://`. It stopped at the marker of an empty directory in a bucket. `AWS_ENDPOINT_URL` without a scheme gave a Rust panic, and an untrusted certificate only "error sending request".

**Cause.** Each range opened the file with a read-ahead of 5 MiB. obstore strips a marker's slash, and only markers with children were dropped. No variable was validated, and the error's source was cut off.

**Fix.** Ranges have no read-ahead. An empty object without the suffix of a corpus, an archive or an unfinished upload is skipped and listed. The variables are validated for the store too; a carriage return in a key, a token or the region also gave a panic. An error keeps the cause from TLS or the operating system.

**Not chosen.** A `HEAD` tells a marker from an empty file, but costs a request for each, and neither has a document.

**Test.** `tests/data/test_remote_inputs.py`. The marker's test now calls `list_input_files`, which knows the suffixes, and also expects the list of skipped paths.
