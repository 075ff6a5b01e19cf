from fieldsum.site.weaknesses import Connectivity
from tests.site.layouts import grid, line, placed


def problems(sensors, bases):
    return {each.problem: each for each in Connectivity(placed(sensors, bases)).weaknesses()}


def test_a_dense_site_with_two_bases_has_no_weakness():
    assert not problems(grid(6), [(0, 35), (350, 35)])


def test_an_island_is_fatal():
    [first, *_] = problems(line(4) + grid(2, west=5000), [(0, 0)]).values()
    assert first.is_fatal
    assert first.nodes == [4, 5, 6, 7]


def test_each_sensor_of_a_chain_is_the_only_way_out_for_those_beyond_it():
    connectivity = Connectivity(placed(line(8), [(0, 0)]))
    assert connectivity.sole_dependants()[:8].tolist() == [7, 6, 5, 4, 3, 2, 1, 0]
    assert connectivity.hops[:8].tolist() == [1, 2, 3, 4, 5, 6, 7, 8]


def test_a_bridge_two_sensors_wide_is_found_though_neither_is_the_only_way():
    bridge = [(x, y) for x in (140.0, 280.0, 430.0) for y in (0.0, 10.0)]
    found = problems(bridge + grid(30, west=560), [(0, 0), (0, 10)])
    assert list(found) == ["906 sensors must all pass through 2, which will tire"]


def test_a_base_out_of_reach_is_no_stand_in():
    assert list(problems(line(2), [(0, 0), (9000, 0)])) == [
        "A base hears no sensor",
        "If the base is lost, nothing is heard",
    ]
