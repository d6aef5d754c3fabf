package node

import "testing"

func TestNoTwoListenersShareAPort(t *testing.T) {
	c := Config{Listen: "127.0.0.1:4700", Metrics: ":9470"}
	for other, good := range map[string]bool{
		"127.0.0.1:8443": true, "127.0.0.2:4700": true, "127.0.0.2:9470": true,
		"127.0.0.1:4700": false, "0.0.0.0:4700": false, ":4700": false, "127.0.0.1:9470": false,
	} {
		if err := c.CheckAddresses(other); (err == nil) != good {
			t.Errorf("%s gives %v", other, err)
		}
	}
}
