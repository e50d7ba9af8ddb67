# H9: a file command stopped a silent live tap, and closed its hour

- **Found by.** The model tester of histories.
- **Symptom.** Beside a tap that was paused for 6 s, a file published 840 of 24,840 bytes as complete, and the tap exited.
- **Cause.** Silence, and even the lack of any response, counted as the end of the live tap.
- **Fix.** Without a response the command tries again. After silence it still seals the stream, to compare exactly, but the
  control state records that fence as temporary. Until a live stream opens, files advance the watermark only with `--until`. The
  fenced tap waits for the command, and opens a new stream.
- **Cost.** After the crash of a live tap, files need `--until` until that tap has run again. Below cluster version 4, the tap
  still exits, and only the first command holds the watermark.
- **Test.** `test_live_tap_continues_beside_a_file_command`.
