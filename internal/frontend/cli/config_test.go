package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// startConfigCheck runs "node --check" on a config file beside a genesis file and a token file.
// The text "..." in contents becomes a valid invitation.
func startConfigCheck(t *testing.T, contents string, flags ...string) *invocation {
	directory := t.TempDir()
	runForText(t, "init", "--dir", directory, "--authority-count=1")
	invitation := runForText(t, "authority", "invite", "--genesis", filepath.Join(directory, "genesis.json"), "--dir", filepath.Join(directory, "authority-0"))
	contents = strings.Replace(contents, `"..."`, strconv.Quote(invitation), 1)
	writeTestFile(t, filepath.Join(directory, "api.token"), "\ufeff0123456789abcdef\r\n")
	return startCommand(t, append([]string{"node", "--check", "--dir", filepath.Join(directory, "data"), "--config", writeTestFile(t, filepath.Join(directory, "node.toml"), contents)}, flags...)...)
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
		"lisen = ':1'":                                  `unknown key "lisen"`,
		"[node]\nlisten = ':1'":                         "outside any [table]",
		"listen = :1":                                   "line 2",
		"listen = [':1', ':2']":                         "not an array",
		"max-flow-count = 'many'":                       `"many"`,
		"log_level = 'info'\nlog-level = 'debug'":       "the same setting",
		"log-format = 'xml'":                            `"xml"`,
		"listen = '7410'":                               "missing port",
		"public-address = '0.0.0.0:1'":                  "unicast",
		"bandwidth-budget = -1":                         "negative",
		"invitation = 'x'":                              "invalid invitation",
		"a = " + strings.Repeat("[", 50_000):            "nesting",
		strings.Repeat("a.", 25_000) + "a = 1":          "nesting",
		strings.Repeat("#", maxSettingsSize):            "more than 65536 bytes",
		"api-token-file = '$HOME/../token'":             "not expanded",
		"api-token-file = '~/api.token'":                "not expanded",
		"api-allowed-host = 'https://node.example.org'": "one DNS name",
		"mode = 'relay'":                                `"relay"`,
		"api-listen = '0.0.0.0:7480'":                   "requires a token",
		"api-token-file = 'genesis.json'":               "one word",
	} {
		startConfigCheck(t, "genesis = 'genesis.json'\n"+contents).requireExit(exitUsage, expected)
	}
}

// The node reads the genesis file after its access settings.
func TestUnusableAllowedHostDoesNotStopTheNode(t *testing.T) {
	startCommand(t, "node", "--api-allowed-host=*.example.org", "--genesis", filepath.Join(t.TempDir(), "absent.json")).requireExit(exitUsage, "has no effect", "absent.json")
}

func TestCheckReadsTheDataDirectoryWithoutCreatingIt(t *testing.T) {
	const contents = "genesis = 'genesis.json'"
	absent, damaged := filepath.Join(t.TempDir(), "data"), t.TempDir()
	startConfigCheck(t, contents, "--dir", absent).requireExit(exitSuccess)
	if _, err := os.Stat(absent); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the data directory exists after --check: err=%v", err)
	}
	writeTestFile(t, filepath.Join(damaged, "identity.key"), "damaged")
	startConfigCheck(t, contents, "--dir", damaged).requireExit(exitUsage, "not a PEM block")
}

func TestOversizedFilesAreRefused(t *testing.T) {
	directory := t.TempDir()
	runForText(t, "init", "--dir", directory, "--authority-count=1")
	path := writeTestFile(t, filepath.Join(directory, "large"), `{"providers":[`+strings.Repeat(`"",`, 500_000)+`""]}`)
	startCommand(t, "node", "--check", "--genesis", filepath.Join(directory, "genesis.json"), "--api-token-file", path).requireExit(exitUsage, "more than 65536 bytes")
	startCommand(t, "issuer", "id", path).requireExit(exitFailure, "more than 65536 bytes")
	startCommand(t, "verify", path, "--genesis", filepath.Join(directory, "genesis.json")).requireExit(exitFailure, "more than 400000 values")
}
