<?php
// php pipeline.php ADDRESS PID TRIPS freezes a node during a pipeline of Predis, and prints a wrong answer that follows.
error_reporting(E_ERROR);
require "Predis/Autoloader.php";
Predis\Autoloader::register();
[, $address, $pid, $trips] = $argv;
$keys = array_map(fn($id) => "trips:$id", range(1, $trips));

function attempt(callable $read)
{
    try {
        return $read();
    } catch (Throwable) {
        return null;
    }
}

// After the error Predis asks a random node for the map, and the bug does not follow every time. So several clients try.
for ($try = 0; $try < 10; $try++) {
    $cache = new Predis\Client(["tcp://$address"], ["cluster" => "redis", "parameters" => ["read_write_timeout" => 1.5]]);
    foreach ($keys as $key) {
        attempt(fn() => $cache->get($key));
    }
    exec("kill -STOP " . (int) $pid);
    attempt(fn() => $cache->pipeline(fn($pipe) => array_map(fn($key) => $pipe->get($key), $keys)));
    exec("kill -CONT " . (int) $pid);
    // In the pipeline's own order, each reply that was left unread could meet its own key.
    foreach (array_reverse($keys) as $key) {
        $row = attempt(fn() => $cache->get($key));
        if (is_string($row) && json_decode($row)->status !== $key) {
            exit("$key gave $row");
        }
    }
    sleep(2);
}
