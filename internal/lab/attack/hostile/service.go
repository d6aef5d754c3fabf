package hostile

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
)

// newService is testservice.New, with every node's metrics on.
func newService(t testnet.T, options testnet.Options, common intake.Config) *testservice.Service {
	s := testservice.New(t, options, common)
	for i := range s.Configs {
		host, _, _ := net.SplitHostPort(s.Configs[i].Listen)
		s.Configs[i].Metrics = fmt.Sprintf("%s:%d", host, 16000+i)
	}
	return s
}

// gauges are a service's metrics, without their prefix: for each, the nodes' sum and their greatest.
type gauges struct{ sum, most map[string]float64 }

// scrape reads what an operator would.
func scrape(t testnet.T, s *testservice.Service) gauges {
	g := gauges{map[string]float64{}, map[string]float64{}}
	for _, cfg := range s.Configs {
		response := must.Get(http.Get("http://" + cfg.Metrics + "/metrics"))(t)
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if line, ok := strings.CutPrefix(lines.Text(), "wick_intake_"); ok {
				name, text, _ := strings.Cut(line, " ")
				value := must.Get(strconv.ParseFloat(text, 64))(t)
				g.sum[name] = g.sum[name] + value
				g.most[name] = max(g.most[name], value)
			}
		}
		response.Body.Close()
	}
	return g
}
