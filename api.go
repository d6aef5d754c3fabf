package wick

import "example.org/wick/api"

// Both ends of a session have these types. Their methods are described in package [example.org/wick/api].
type (
	Address  = api.Address  // names a service
	Identity = api.Identity // a node's public key
	Card     = api.Card     // what a service tells every source
	Charter  = api.Charter  // the list of a service's cells
	Cell     = api.Cell     // one of the clusters that serve an address
	Shard    = api.Shard    // one of the parts of a cell

	Session   = api.Session // one end of a conversation
	SessionID = api.SessionID
	Status    = api.Status  // a session at one instant
	State     = api.State   // a stage in a session's life
	Tx        = api.Tx      // one atomic step of a session
	Handler   = api.Handler // a step that is run whenever there is news

	Stream       = api.Stream // a flow of bytes in each direction, and a net.Conn
	StreamID     = api.StreamID
	StreamStatus = api.StreamStatus
	Class        = api.Class    // how a stream shares the session's packets
	Delivery     = api.Delivery // how far some bytes have got

	Trace       = api.Trace // is told what happens to blocks and packets, for measurement
	BlockID     = api.BlockID
	IssuedBlock = api.IssuedBlock
	Arrival     = api.Arrival
	Purpose     = api.Purpose
)

// The values of those types, and their limits.
const (
	Shards     = api.Shards
	MaxRecord  = api.MaxRecord
	BulkWindow = api.BulkWindow

	Interactive = api.Interactive
	Bulk        = api.Bulk

	Opening = api.Opening
	Open    = api.Open
	Ending  = api.Ending
	Ended   = api.Ended
	Failed  = api.Failed

	DeliveryQueued     = api.DeliveryQueued
	DeliveryStarved    = api.DeliveryStarved
	DeliverySent       = api.DeliverySent
	DeliverySaved      = api.DeliverySaved
	DeliveryAway       = api.DeliveryAway
	DeliveryFailed     = api.DeliveryFailed
	DeliveryHandedOver = api.DeliveryHandedOver
	DeliveryUnknown    = api.DeliveryUnknown

	ForData    = api.ForData
	ForRepair  = api.ForRepair
	ForControl = api.ForControl
	ForVerdict = api.ForVerdict
)

// ParseAddress reads an address as its String method writes it. It ignores case and surrounding space.
func ParseAddress(s string) (Address, error) { return api.ParseAddress(s) }

// ParseSessionID reads an ID as its String method writes it.
func ParseSessionID(s string) (SessionID, error) { return api.ParseSessionID(s) }
