# Reminders say nothing, and the cells take turns to send them

## The problem

Nobody was told of a new tip. But a mail that is sent when a tip comes gives its time to a mail provider, who may match it with a source's traffic. Even a daily "something has come" gives
the day. So a reminder has constant words and fixed times, and its package imports nothing of the newsroom. The tab's title and the browser's notice are prompt, since they stay with the editor.

What is left is to send one, and not 75, from a newsroom of 25 cells that share no store.

## Options

- **One node is set to send.** Nothing goes out when it is dead, and nothing says so.
- **The lowest cell that answers sends.** Cells that disagree on who answers send at the same instant. And if that cell is up but cannot reach the mail server, no other tries.
- **Turns by the clock**, which I built. Each minute after the time belongs to one cell. There, the nodes ask every cell whether it has been sent, and race for one entry in their own store. No two cells try at once, and any
  failure is mended in the same way, by the next turn. It costs a minute for each dead cell at the head of the order.

The claim is saved before sending and the outcome after, so a death between the mail server's answer and that commit sends a second copy. The other order would lose the reminder instead. Both copies have one `Message-ID`.

Sending must end 40 seconds into the turn, by the monotonic clock. That keeps a node that was paused from finishing in another's turn.

## Tried

The tests send to two SMTP servers that want STARTTLS and a password: `emersion/go-smtp`, and in the browser test Nodemailer's. By hand I ran three real desks against Debian's
`aiosmtpd`, with four times set. The server struck whichever process was talking to it, just before the message:

| the sender was | mails for that time | came after |
| --- | --- | --- |
| left alone, twice | 1 each | under 2 s |
| killed | 1 | 60 s |
| paused for 75 s, and resumed | 1 | 60 s |

The webhook was called once for each of the four. `check --send` also delivered by port 465. Several cells, and a cell that is down, are tested only within one process.

Mail uses Go's `net/smtp`, which has AUTH PLAIN and not LOGIN. A server that takes only LOGIN needs a relay on the node.
