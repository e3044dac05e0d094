# The deathwatch acts on either sign of a death

Decided on 2027-01-05: the watcher hangs up when the signal comes or when its line to the node ends, whichever is first. Stands.

## The problem

`TestAKilledProcessRefusesClientsThoughItsSocketIsStillOpen` failed with "never: the port refuses". Run by itself, four copies
at a time, it failed 15 times in 40 on two cores, 4 in 40 on four, and 5 in 40 on 32:

    go test -c ./internal/process/fastclose && taskset -c 0-1 ./deathwatch.test -test.run Killed -test.timeout 3s

The test was right. A node's death reaches the watcher in two ways: Linux sends it a signal when the thread that started it
ends, and the socket between them closes when the last thread does. The watcher hung up at the signal, but took the end of
the socket for "the node has let go", and exited without hanging up. A node of gigabytes takes 100 ms to free its memory,
so there the signal always won. A small one is gone before Go has passed the signal to a goroutine.

Reading the code showed a second hole. At the signal the watcher shut down the sockets that it had already taken in, and
exited. Those that were still in the line's queue were missed.

## The change

A node that stops cleanly kills its watcher before it closes the line, so the end of the line can only mean a death. The
watcher now hangs up then too. At the signal it hangs up at once, as before, and then reads the line to its end and hangs up
on whatever that brought (d010621). An error other than the end of the line still makes it let go without hanging up, because the node may be well.

It would be a few lines shorter to have the signal only end the line, and to hang up in one place. We did not build that: it
puts the waking of another thread before every hang-up, at the moment when the machine is busiest.

The old test is unchanged, and passed 600 times in 600, over the same three sizes of machine. A new one gives a paused watcher
a hundred sockets and only one of the two signs. Before the change each half failed 20 times in 20.

That new test was itself wrong at first, and failed once in 600 runs. It dialed the port to see that it was closed. But Linux frees a port
that it chose as soon as the listener is shut down, and the copies running beside it were opening hundreds of listeners. We
took that to be the cause without catching it in the act. The test now asks the socket whether it is listening, and passed 4,000 times in 4,000.

## The zombie

`node.Run` told the deathwatch to stop and returned without waiting, so the process exited before it had reaped its child.
Under an init that reaps orphans nobody sees that. In a container without one, a zombie stays. `Watch.Stop` now waits.
`TestACleanStopLeavesNoProcessBehind` adopts orphans as such an init would, and found the zombie five times in five beforehand.
