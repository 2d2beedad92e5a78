package cli

import (
	"path/filepath"
	"regexp"
	"testing"
)

// startConfigCheck runs "node --check" on a config file beside a genesis file and a token file.
func startConfigCheck(t *testing.T, contents string, flags ...string) *invocation {
	directory := t.TempDir()
	runForText(t, "init", "--dir", directory, "--authority-count=1")
	writeTestFile(t, filepath.Join(directory, "api.token"), "\ufeff0123456789abcdef\r\n")
	return startCommand(t, append([]string{"node", "--check", "--config", writeTestFile(t, filepath.Join(directory, "node.toml"), contents)}, flags...)...)
}

func TestConfigFileSetsFlagsThatTheCommandLineDoesNot(t *testing.T) {
	const contents = "\ufeffGenesis = 'genesis.json'\r\nLOG_LEVEL = 'debug'\r\nlisten = ':1'\r\nbootstrap = ['127.0.0.1:2', '127.0.0.1:3']\r\n"
	startConfigCheck(t, contents, "--listen=:4").requireExit(exitSuccess, "debug", ":4", "[127.0.0.1:2 127.0.0.1:3]")
}

func TestExampleConfigIsValidWithEverySettingEnabled(t *testing.T) {
	contents := regexp.MustCompile(`(?m)^#(\S+ = )`).ReplaceAllString(readTestFile(t, "../../../deploy/node.toml"), "$1")
	startConfigCheck(t, contents).requireExit(exitSuccess, "api.token", "(redacted)")
}

func TestConfigErrorsNameTheCause(t *testing.T) {
	for contents, expected := range map[string]string{
		"lisen = ':1'":                            `unknown key "lisen"`,
		"[node]\nlisten = ':1'":                   "outside any [table]",
		"listen = :1":                             "line 2",
		"listen = [':1', ':2']":                   "not an array",
		"max-flow-count = 'many'":                 `"many"`,
		"log_level = 'info'\nlog-level = 'debug'": "the same setting",
		"log-format = 'xml'":                      `"xml"`,
		"mode = 'relay'":                          `"relay"`,
		"api-listen = '0.0.0.0:7480'":             "requires a token",
		"api-token-file = 'genesis.json'":         "one word",
	} {
		startConfigCheck(t, "genesis = 'genesis.json'\n"+contents).requireExit(exitUsage, expected)
	}
}
