<?php
// Reads rows with phpredis, and tells a failure from an absent row: php main.php HOST:PORT KEY...

// phpredis returns false both for an absent row and for an error, which only getLastError shows.
function readRow(RedisCluster $cache, string $key): ?array
{
    $cache->clearLastError();
    $row = $cache->get($key);
    if ($row !== false) {
        return json_decode($row, true, flags: JSON_THROW_ON_ERROR | JSON_BIGINT_AS_STRING);
    }
    if (($error = $cache->getLastError()) !== null) {
        throw new RedisClusterException(rtrim($error));
    }
    return null;
}

$cache = new RedisCluster(null, [$argv[1]], 0.5, 3);
foreach (array_slice($argv, 2) as $key) {
    try {
        $trip = readRow($cache, $key);
        echo $trip ? "trip {$trip["id"]} is {$trip["status"]}" : "absent", "\n";
    } catch (RedisClusterException $failure) {
        echo str_starts_with($failure->getMessage(), "TRYAGAIN") ? "try again" : "failed", "\n";
    }
}
