# M12: five failures of the Go API matched no exported error

- **Found by** a model tester: `Draw` with an empty seed, `ParseProof` of a truncated file, `New` on a locked directory or a file, and a write after `Close`.
- **Cause.** The package returned internal errors as they were.
- **Fix.** They match `ErrInvalidArgument`, `ErrInvalidProof`, `ErrInvalidConfig` and the new `ErrClosed`. Every error of `New` is `ErrInvalidConfig`.
  Only the public package wraps them, because the command line would turn a busy port into exit code 2, which the systemd unit never restarts.
- **Cost.** None.
- **Tests.** `errors_test.go` and `draw_test.go`. The tester's script passes once its list of exported errors has `ErrClosed`.
