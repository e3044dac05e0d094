package node

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/cairn-kv/cairn/internal/format/crypt"
)

// replacedKeysFile has the ids of the keys that this node has seen replaced, so that
// no edited head brings one back after a restart. Like markFile, it is never synced.
const replacedKeysFile = "replaced-keys"

// readReplacedKeys returns none if there is no sound file.
func readReplacedKeys(dataDir string) (ids []crypt.ID) {
	data, _ := os.ReadFile(filepath.Join(dataDir, replacedKeysFile))
	_ = json.Unmarshal(data, &ids)
	return ids
}

func (c *Config) recallReplacedKeys() {
	if c.keys != nil && !c.ReadOnly {
		c.keys.Recall(readReplacedKeys(c.DataDir), readMark(c.DataDir))
	}
}

func (p *deps) noteReplacedKeys() {
	if ids := p.keys.Replaced(); !p.ReadOnly && !slices.Equal(ids, p.replacedKeys) {
		data, _ := json.Marshal(ids) // which has nothing that could fail
		if err := os.WriteFile(filepath.Join(p.DataDir, replacedKeysFile), data, 0o600); err != nil {
			p.logger.Debug("cannot note the replaced keys on the disk", "error", err)
			return
		}
		p.replacedKeys = ids
	}
}
